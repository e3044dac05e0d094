# With one turn for each key, other nodes' callers starved

**Found by** an independent test of [that change](../1520-one-turn-for-each-key.md), before any release had it.

**How it showed.** While the leader's callers kept one key busy, an update at a follower had a p99 of 3.7 to 5.4 s, against 0.6 to 1.4 s in v0.5.0. Losers that did not try again waited for the whole 3 s, though writes took 5 ms.

**Cause.** A node that had not won told one loser in 16 changes. That one mostly lost again, and a line that gained more than that never drained.

**Fix.** A node tells a loser at every change while rounds are quick, and up to 250 a second otherwise. The same test then found 0.7 s for the update, and 16 to 84 ms for the losers.

**Test.** `TestALoserHearsOfEachWinElsewhereUnlessThoseAreManyAndWritesSlow` in internal/server/rivals.

**Cost.** A few hot keys get as many attempts as in v0.5.0 again.
