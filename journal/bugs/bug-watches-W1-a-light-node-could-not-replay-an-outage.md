# watches-W1: A light node could not replay an outage with `prev_kv`

**Found by** an independent test of watches. In an outage, a watch that resumed at a light node from before some overwrites got nothing until the bucket was back. A full node replayed it.

**Cause.** A backlog takes its previous values from the node's own cache, so a light node's has few. It asked its peers, but they answered only from their caches, which had been swept since. Their backlogs had every such value.

**Fix.** A node that has a backlog puts a second question for the replaced versions that a peer has not given, this time with their keys. The peer finds each in its backlog: in the entry that wrote it or, by its index of changes, in the one that replaced it. That also serves reads at old revisions.
An earlier release answers nothing to that question, which leaves things as they were.

**Weighed.** To fetch the previous values as the light node spills, or to copy the leader's files. Either doubles a light node's backlog, which is already [too large for its disk](bug-platform-P2-light-nodes-drop-out-of-a-long-outage.md), and sends those bytes whether or not anybody replays.

**Cost.** A new call between peers. In an outage, a replaced value that a peer's cache lacks takes a second round trip.

**Tests.** `TestALightNodeReplaysAnOutageWithItsPreviousValues` and `TestTheSpillGivesAnotherNodeEveryValueThatAnOutageHasReplaced`.
