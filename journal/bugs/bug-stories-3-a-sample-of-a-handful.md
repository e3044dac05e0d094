# stories-3: a light node judged its needs by a handful of entries

**Found by** seed 31 of `TestALightNodeGetsOnlyTheValuesThatItWants`. The leader relayed to two light nodes of its own zone, which between them needed less than one copy.

**Cause.** A light node tells the leader what share of the bytes it can do without, from one entry in seven. At the story's thirty writes a second, that was some fifteen entries after four seconds.
They said 43 to 48%, for nodes that wanted one key of six. After a change of its interest the figure was also slow to follow. The cost was a hop, or a copy too many, for some seconds.

**Fix.** It weighs every one of the first 64 entries that a new filter meets.

**A first attempt** did so only for a process's first filter. That made the figure slower to follow a later one, and seeds 143 and 244 failed at the story's last check.

**Test.** That story, with `-tellings 300`.

**Cost.** About 55 more looks into the filter, each time that the interest changes.
