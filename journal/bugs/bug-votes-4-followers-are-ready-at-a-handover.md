# votes-4: followers are ready for a moment at a handover while a backlog drains

The first fix of [ledger-5](bug-ledger-5-ready-before-the-backlog-has-drained.md) left it.

**Found** by an independent test of the fixes, with three real nodes and default flags. After an outage of 7 s under writes, the bucket came back at 700 kB/s, and the leader gave way.
Both other nodes passed `/readyz` for 0.7 s while the bucket lacked 109 revisions. The new leader stayed unready. It showed in three runs, and not after a shorter outage with no handover.

**Cause,** from reading the code. A follower goes only by what the present leader tells it, and a new leader shares `ofBacklog` only after half a second.

**Fix.** ledger-5's second, which has the cost. Each node sees in the head whether the bucket has what the present leader inherited, and so needs no word of it.

**Test.** `TestNoFollowerIsReadyAtAHandoverWhileABacklogDrains` in test/e2e.
