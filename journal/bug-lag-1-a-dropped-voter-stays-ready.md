# lag-1: A node behind a slow link stays ready after it has lost its vote (open)

**Found by** following up a lead, with real processes. A follower got 100 kB a second, under 500 kB a second of writes. The leader dropped it from the voters after 7 s, but all three passed `/readyz` for over 20 s more. A rolling restart would stop one of the two voters. A learner in the same place was not ready.

**Cause,** by reading. A follower goes by the standing that its leader last sent, and that waits behind the entries.

**Left to try.** To send a change of standing ahead of the entries.

**Test.** `TestANodeBehindASlowLinkIsNotReadyOnceItHasLostItsVote` in test/e2e is marked.
