# lag-1: A node behind a slow link stays ready after it has lost its vote

**Found by** following up a lead, with real processes. A follower got 100 kB a second, under 500 kB a second of writes. The leader dropped it from the voters after 7 s, but all three passed `/readyz` for over 20 s more. A rolling restart would stop one of the two voters. A learner in the same place was not ready.

**Cause,** by reading. A follower goes by the standing that its leader last sent, and that waits behind the entries.

**Fix.** A follower makes a linearizable read each second, and is ready only if one that it began within 5 s has ended. A voter loses its vote when it is 6 s behind.

**Turned down.** To send a change of standing ahead of the entries would leave all other news as late, and a leader of 13136ef0 would not do it.

**Cost.** One small request a second for each follower. One that is 5 s behind is not ready, though it may still vote.

**Test.** `TestANodeBehindASlowLinkIsNotReadyOnceItHasLostItsVote` in test/e2e.
