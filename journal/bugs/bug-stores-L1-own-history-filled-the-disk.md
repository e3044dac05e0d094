# stores-L1: `cairn serve` filled its disk with its own history, for good

**Found by** an independent test of the stores. Ten keys were overwritten on a disk of 512 MiB. There was no `NOSPACE`, a deletion failed, and the node could not start again.

**Cause.** The quota counts live data, but a node with no `--bucket` keeps two hours of history on its own disk. On a full disk it can put no head, without which it neither starts nor lets history go.

**Fix.** Such a node counts as full while its disk has less room than 128 MiB, twice the live data, and the writes that wait to be flushed. That is enough for a snapshot, and for the chunk that deletes everything.
It then refuses every put and grant with `NOSPACE`, and takes deletions. Cached values count as room, since they give way. It keeps no cache of history, which would only be a second copy on the same disk.

**Weighed.** To drop history early when the disk is short. That would break `--retention` and `--restore-period` in silence.

**Cost.** The live data of such a node can take about a third of the disk, less its history. Data that compresses well is counted at its full size.

[heads-1](bug-heads-1-nospace-does-not-clear.md) came of this fix, and changed the reserve.

**A disk that something else has filled** took no head either. The node now keeps a file of 16 MiB, and cuts it to half when it starts on a full disk. To serve without putting a head would have changed the protocol.
A running node does not cut it: whatever is filling the disk would take it all, and leave nothing for a start. A program that takes each free block at once can still be quicker than the starting node.

**Test.** `TestASingleNodeRefusesPutsBeforeItsHistoryFillsItsDisk` and `TestASingleNodeServesReadsAfterARestartOnADiskThatSomethingElseHasFilled` in test/faults.
