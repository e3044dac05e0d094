# storage-S2: A quiet cluster did not replace a lost snapshot

**Found by** an independent test of the storage. The head had two snapshots, and the older was lost. The leader logged that and took no other, so the old values had one copy in the bucket.

**Cause.** `leavesOneCopy` asked for more than one sound snapshot, and was not reached if there had been no entry since the newest. A repair after the loss of chunks ended with one copy in the same way.

**Fix.** One sound snapshot counts as one copy if another snapshot or a chunk is damaged. An idle leader commits an entry that changes no key, to have a position for the new snapshot.

**Tests.** `TestAnIdleClusterReplacesTheOlderOfTwoSnapshots`. `TestNodesThatHaveEveryValueBetweenThemTakeASnapshot` now requires the second snapshot.

**Cost.** A repair may upload the data twice. Nodes are ready after the first.
