# unshown-N9 (K142): a voter's restart during a takeover stopped the cluster

**Found by** a reading of page 1040, and shown on real processes by an independent test of the known cases, on 7e9f140d. v0.4.0 wrote again after 1.2 s.

**How it showed.** The leader's machine dies. The voter that does not bid seals, and is then killed and started with its disk. Two of three nodes run and the bucket is well, but there is no write or linearizable read until the dead node returns.

**Cause.** The winner must dismiss the old leader's caretaker, and needed that answer from the very process that had sealed. A later process counted only if every voter's node answered.

**What must be known.** A seal needs a voter's log, which a restarted process cannot vouch for. A dismissal needs only that the voter vouches for no more reads, and one that has exited does not.
Page 1040 refused to count the new process, because it may run on a copy of the disk while the voter runs on.

**Fix.**

1. A process answers a dismissal as trusted if it has *outlived* the voter: the disk's stamp names that voter, and the very lock that this process now holds, from the same boot of the same kernel. The disk lease already goes by that stamp. No message changes, so a winner of v0.5.0 takes the answer too.
2. A winner that has stepped down for lack of answers goes on asking. Once it has them, its word closes its epoch by rule (b), and it bids again. Without this the fix held only if the voter was back within three seconds.

| option | why not |
|---|---|
| Count any process that has waited out the disk lease | One copy of a disk, and a cut, would give stale reads. Rule (c) withstands that. |
| Let the seal dismiss at once if the leader refuses connections | It covers no leader that dies silently, and brings back the stall of reads in tallow-2. |
| Vouch for a caretaker only while the bidder says that it has not gone on | Reads in an outage would then need the bidder too, and it takes a new message. |
| Let a winner that has dismissed nobody close its own epoch | It would bid every three seconds for as long as it is alone, and never save its log for `cairn recover`. |
| Hash the lock into each incarnation, so that any later process can check it | It covers a second restart too, but takes bits from the number that tells processes apart. |

**Still open.** A voter whose machine restarts, or that restarts twice before it answers, has no proof. Its twin is a process on a copy of the disk, while the voter and the old leader answer reads behind a cut: the winner and the new process see the same in both.
A second reader agreed for a machine's restart, but noted that a caretaker ends after six hours, so the wait could be bounded by that. For two restarts the argument fails, since the first process knew, and could have passed that on. Neither is built.
`--trust-disks` avoids it. The same restart just before the seal has always stopped the cluster, so this is a window of three seconds more, or six in an outage. [The bidder's own restart](bug-seams-4-the-bidder-restarts.md) is open too, and the first form of the proof [had a hole](bug-seams-3-a-copy-on-a-full-disk-dismissed-a-live-voter.md).

**Tests.** `TestATakeoverEndsThoughAVoterRestartsRightAfterItsSeal`, with the voter down for 0, 6 and 25 s; all failed before. `TestAProcessOnACopyOfAVotersDiskDismissesNobody` guards the other side. They catch four planted mistakes.
test/model/caretaker already let a new process count for a voter that has ended. It now has the late dismissal too, in 992,000 states, and catches a winner that skips it.
The rest is `TestATakeoverEndsThoughAVotersMachineRestartsRightAfterItsSeal`, which is marked.

**Cost.** None on any other path.

**Two planted mistakes then went uncaught.** The story of the early dismissal killed its voter, which now answers for itself, so it has gained a loss of power beside the kill.
"A log is trimmed before its entries are spilled" had been caught by one story only through a panic at one moment, which the new draws missed. It is now left to the seeds, of which five in the first 70 catch it.
