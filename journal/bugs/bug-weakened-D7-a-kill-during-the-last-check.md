# weakened-D7: The recipes killed a node during its last check of the bucket

**Found by** a review of what the manual admits under default settings (K56). The chart and the manifests allowed 40 s for a stop, and the check took two minutes for 40 GB. So a large node never proved the bucket sound, and never saved its data if it was not.

**Fix.** They and the systemd unit allow an hour. A node exits as soon as it is done, so a small one stops as quickly as before. A failed liveness probe keeps its 40 s, since a node that is stuck checks nothing.

**Not changed.** The stop of a large node is still slow, which is what is left of K56. Its peers cannot read 40 GB in the 2.5 s that they have to vouch for it. To take their word without that reading would bring back [the bug](bug-tally-7-a-peer-vouched-for-unread-values.md) of a peer that could not read what it vouched for.

**Cost.** A rollout of a large cluster takes the time of that check for each node. This was not run with a kubelet.

**Test.** `TestNoRecipeKillsANodeDuringItsLastCheckOfTheBucket`.
