Replaced by [428](../428-faults-that-are-not-ours.md).

# J14: A machine that is put back with its memory can lose a write (open)

**Found by** reading, and reproduced in the simulation.

**How it shows.** A follower acknowledges a write, which is confirmed. Its machine is then put back, memory and all, to an image from just before, and the leader dies before the bucket or the third node has the write.
The two that are left take over without it.

**Cause.** A disk that is put back is noticed because the process that then starts is a new one. This process is the old one, and denies what it acknowledged.

**Why no fix is possible.** Take a second run, in which that follower only stood still for the same time, and nothing was confirmed. The two survivors hold the same bytes in both runs, and get the same inputs.
Only the dead leader knows the difference. So they wait for it in both, or in neither. To wait would mean that no leader is replaced after a follower has stalled for a moment.
And two of three machines have failed here, which is more than promise 1 allows for.

**What to do.** Put back disks, and never memory. If a machine was resumed from an image, restart its node at once.

**Tests.** `TestAWriteSurvivesItsLeaderThoughTheFollowerThatHadItIsPutBackWithItsMemory` in test/sim, marked, and its twin `TestFollowersTakeOverThoughOneStoodStillAsTheLeaderDied`.

**Read again.** The argument holds for all that a node is told today. Some hypervisors do give a machine one more input, a generation id that changes when an image is resumed. A node that started over at that news would
close the case there, but only if the news came before its next seal, which nothing ensures. It was not built. The leader could also wait for every voter or the bucket, but then one slow follower would hold up each write.
