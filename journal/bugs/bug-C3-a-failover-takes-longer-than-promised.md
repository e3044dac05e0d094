Narrowed by [440](../440-a-takeover-in-two-trips.md) and [581](../581-what-is-left-of-a-failover.md).

# C3: A failover after a silent death takes longer than was promised (open)

**Found by** the check of the promises.

**How it shows.** Promise 84 is that the cluster writes again in about half a second. It takes [0.8 to 0.9 s](../runs/run-2027-01-05-what-the-fixes-cost.md), where it took 0.4 s, and [about a second](../runs/run-2027-01-06-what-the-fixes-cost.md) since R1's third fix.
The guides had been changed to say so, but a weaker promise is no fix, and no test showed it.

**Cause.** Since [R1](bug-R1-a-head-that-is-put-back.md) was mended, a winner puts its record and reads the head before it serves.

**What was tried.** No fix. Without those two requests a head that is put back forks the history, which is worse.

**Test.** `TestWritesGoOnAboutHalfASecondAfterALeaderFallsSilent` in test/sim. It is `TestASilentLeaderIsReplacedAfterTheLeaderTimeout` as that stood at de2a8f9.
The three tests whose names end in `AsQuickAsBeforeWinnersAnnouncedThemselves` are the other stories whose limits were raised for R1, [with their old limits](../221-a-second-reading-of-every-changed-test.md).

**Seen again** by the check of the promises. *failover-storm* pauses each leader half a second after it is named, and a winner serves only after 0.56 to 0.9 s. In two runs that were short of CPU, 16 and 17 calls through proxies
missed their deadline of 10 s, which breaks promise 55. With 16 cores none did, in 16 rounds.

**Without voters,** the promise check's seed 271107 broke promise 12 on a starved machine. A leader was paused for 20 s. Its successor waited out the lease, bid after 17.1 s and served at 19 s, and its first head landed as the pause ended.
Two other such pauses stopped writes for 19.4 and 19.8 s, and passed. The announcement is the likely cause of the time after the bid, but that was not shown, and this case has no test of its own.

**Looked at again.** Each wait in C3 ends, and each keeps one history or keeps a live leader, so nothing was tuned. [The rehearsal of a change of voters](bug-replication-B4-a-pause-early-in-an-outage.md) adds no request to a takeover.
