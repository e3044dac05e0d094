# touch-1: A voter whose data directory had been moved still vouched for reads

**Found by** an independent test of [the disk lease](bug-audit-3-voters-without-their-volumes.md), with real processes. The build before that fix has it too.

**How it showed.** The leader and a follower were cut off. Their directories were copied and deleted, as `mv` does between volumes, and new processes took over from the copies.
Thirty seconds later the old two still answered linearizable reads with the past, and renewed a key lease that had expired.

**Cause.** The lease is renewed by a write to the lock's file. An open file takes writes though it has lost its name.

**Fix.** A touch fails unless the file still has its name afterwards. A node that finds any other file of its log gone stops touching.
`Log.Check` after each touch would not have done: it passes without looking while a segment is being prepared.

**Cost.** Two `stat` calls every 400 ms. A deleted directory now counts as a failed disk in [touch-3](bug-touch-3-disks-that-stop-reads-in-an-outage.md).

**Test.** `TestATouchFailsOnceTheDirectoryIsGone` in internal/storage/wal.
