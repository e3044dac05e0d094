# stores-L1: `cairn serve` filled its disk with its own history, for good

**Found by** an independent test of the stores. Ten keys were overwritten on a disk of 512 MiB. There was no `NOSPACE`, a deletion failed, and the node could not start again.

**Cause.** The quota counts live data, but a node with no `--bucket` keeps two hours of history on its own disk. On a full disk it can put no head, without which it neither starts nor lets history go.

**Fix.** Such a node counts as full while its disk has less room than 128 MiB, twice the live data, and the writes that wait to be flushed. That is enough for a snapshot, and for the chunk that deletes everything.
It then refuses every put and grant with `NOSPACE`, and takes deletions. Cached values count as room, since they give way. It keeps no cache of history, which would only be a second copy on the same disk.

**Weighed.** To drop history early when the disk is short. That would break `--retention` and `--restore-period` in silence.

**Cost.** The live data of such a node can take about a third of the disk, less its history. Data that compresses well is counted at its full size.

**Left.** A disk that something else fills to the last block still takes no head. The node waits until there is room: `TestASingleNodeServesReadsAfterARestartOnADiskThatSomethingElseHasFilled` is marked.

**Test.** `TestASingleNodeRefusesPutsBeforeItsHistoryFillsItsDisk` in test/faults.
