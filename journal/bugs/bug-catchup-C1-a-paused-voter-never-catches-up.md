# catchup-C1: a voter that was paused for 3 s never catches up

**Found by** an independent study of catching up, on v0.5.0. It was known issue 55.

**How it showed.** With the leader's link 70% full, the voter ran at 0.8 of the write rate for good, and the p99 of the leader's own clients passed a second.

**Cause.** Once the voter lagged, a light node of its zone became the inlet and got a second whole stream from the leader, which also took the uploads back. The voter got what was left of that link.

**Fix.** Another follower feeds a node that is behind, and its zone's light nodes get thin entries. [Page 1500](../1500-a-follower-that-is-behind-gains.md) has the design and the runs.
In the study's script the voter now takes in three times the write rate, and votes 2.4 s after it wakes.

**Test.** `TestAPausedVoterIsSoonBackThoughTheLeadersLinkIsFull` and the other stories in `test/sim/gaining_test.go`. The first catches the planted mistake "the leader feeds a node that is behind".

**Cost.** While it feeds, the other voter's link is full, and every commit needs that voter. No format changes.
