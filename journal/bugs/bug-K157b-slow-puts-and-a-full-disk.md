# K157b: slow puts still filled the backlog on a disk with no room to spill

**Found by** the next run on nine machines, at 30,000 writes a second, with the fix for [K157](bug-K157-slow-puts-fill-the-backlog.md).

**How it showed.** With puts of 2 s the backlog reached its limit within 3 s. About 16,000 writes a second were committed for 45 s, and nothing was spilled.

**Cause.** Behind a slow bucket the backlog counts by its memory, but it did so only while the disks had room for a spill. The voters had 24 GB for 14 GB of packed values, which is less than the guide asks for.
The cache of values had taken 22 to 23 GB, and `cairn_backlog_room_bytes` had been 0 for four minutes. The simulation's disks had no limit.

**Fix.** That condition is gone. Counting by memory needs no spill, and the local log has no more of an entry than the memory has.

**Test.** `TestHeavyWritesOutlastSlowPutsWithNoRoomToSpill` in `test/sim` failed before, as the bucket turned slow. The condition is now a planted mistake.

**Cost.** On such a disk the local log grows further behind a slow bucket, to at most `--backlog-bytes`, and the cache drops files for it.

**What is left.** Garbage in the cache does not give way to a spill, so on such a disk an outage stops the writes within seconds. `cairn_outage_left_seconds` says so beforehand.
What was spilled before a disk filled still counts by its size.
