# F60: The head of an undone recovery of voters passes if the leader slept through it

**Found by** a tester of [F55](bug-F55-an-undone-rebuild-by-a-fast-clock.md)'s fix, with real processes, at a110f88. It is older than that: the second attack on [F6](bug-F6-a-recovery-that-was-undone.md)'s fix saw it, and the later fixes cover only rebuilds.

**How it showed.** Three nodes were paused, `cairn recover` went on without them, and the old head was put back. The leader woke, went on in its own epoch, and confirmed 70 more writes. Then the recovery's head was put back.
No node noticed, and at most 18 of 100 keys were left, in seven runs of seven. All clocks were right. Without that last step all 100 were kept, twice. It breaks promise 45.

**Cause.** Only a rebuild set `Surveyed`. The head of any other recovery gave up all marks of earlier epochs, whenever they were written. What was left of F55 has the same root: nothing
but a wall clock told the marks of a leader that had slept through a recovery from those that it had made before.

**Two attempts failed.**

- Refusing that head if a mark's counter has reached its own fails `TestRecoveryFromAnOlderHeadKeepsTheChunksThatFollowIt`.
- Having `Recover` set `Surveyed` and `SurveyedEpoch` too kept all 100 keys in six runs of six (in one the epoch moved), and passed the tests of internal/storage/archive, internal/format/head and internal/tool/recovery. No others were run.
  By reading, a record from an earlier leader whose clock was ahead would then refuse an ordinary recovery.

**Fix.** The leader itself knows. Every recovery watches the head stand still for 1.1 leases, so a leader that goes on after one has seen its lease lapse. It counts that in its next head, and writes its record.
A recovery keeps the count of the last head that it knew of. Until a node has bid on the recovery's head, a mark with a higher count shows it to be an older one. No wall clock is needed.
A recovery of voters now notes its `SurveyedEpoch` too, for it may skip the epoch that the next leader takes.

Having such a leader win a new epoch would have needed no field. But a takeover after every outage of the bucket would stop reads, and could fail where a renewal does not.

**Tests.** Two in test/recovery/undo_test.go play this case and F55's on real processes, and both failed before. The simulation checks every head for an untold lapse, and `TestALeaderTellsOfEachLapse` catches three planted mistakes.
The two marked tests in internal/storage/archive have lost their marks. Their stand-in for a leader now counts its lapse as it wakes, as a real one does.

Seed 71003267 then failed that check. A leader that had just stalled made the head that releases its lease, and could send it only after a lapse. It now makes that head once it may send it.

**Cost.** Bucket format 7 and peer transport 8. One put of the leader's record after each lapse. If the whole bucket is put back to before a lapse and recovered, with no log saved, the disks are refused until a node has bid,
as they already were if it went back past a takeover.

**Attacked** at e13a727, with real processes. In seven runs the leader slept through a recovery or a rebuild, paused or without the bucket, some after earlier lapses. The undone head was then put back, with nodes running, killed,
stopped or wiped. None went on from it, and a recovery kept all 100 keys. 24 ordinary recoveries, each just after a lapse, left no node down. In one more the whole bucket had gone back past a takeover, the guide's step for that was
left out, and every disk was refused.

A second reader found the changed tests stricter than before. Those in internal/storage/archive catch each of seven planted mistakes, and the simulation its three.

**Attacked** at 227ea6e, for the head that releases a lease. The last node was stopped 125 times, most with pauses of up to 16 s or a slow bucket, and each clean stop was followed by a start on empty disks. No write was lost, and none hung.
With a lease of 4 s and the bucket at 1 to 1.5 s, eight stops timed out and said so, about as often as before the change. With the default lease none of 31 did. One node died of a SIGHUP whose sender was not found.
