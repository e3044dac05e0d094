# heads-1: a single node's `NOSPACE` may not clear until its disk has more room (open)

**Found** by an independent test of [stores-L1's fix](bug-stores-L1-own-history-filled-the-disk.md), which caused it.

**How it showed.** On a disk of 430 MiB, with a retention of 5 s, puts were refused for good, also after every key was deleted. 239 MiB of old history stayed. 13136ef0 took all the puts there, with 33 MiB to spare.
With 100 MB of live data on 1 GiB the refusal stayed too, where 13136ef0 filled the disk.

**Cause.** The floor rises to the second newest snapshot at most, and a snapshot is due only by new chunks. The refusal stops the writes that would make one due.

**Why the fix stays.** Without it the node fills its disk, and then serves nothing and cannot start. With it, reads, deletions and restarts go on. More room ends either.

**Left to try.** While the disk is short, take two snapshots, so that the floor can pass all the history. They would use the reserve that lets a deletion of everything through, until the periods are over, so that reserve must grow first. Nothing was built.

**Test.** `TestASingleNodeTakesPutsAgainOnceItsHistoryHasAgedOut` in test/faults is marked, and needs `-known`.
