# catchup-C3: a starved leader hands over to a voter that is behind

**Found by** an independent study of catching up, on v0.5.0. It is open, as known issue 57.

**How it shows.** Writes waited for 2.3 to 3.8 s, where a handover to a current voter takes 0.3 s.

**Cause.** `askPaces` asks every voter, and `HandOver` accepts one that lags by up to 6 s.

**What was tried.** A trial build that passes over a trailing voter kept the wait to 0.44 s. It is not merged, and changes only the asking.

**Test.** `TestWritesGoOnThoughTheLeaderIsToHandOverToAVoterThatIsBehind` in test/sim is marked. It shows the part in `HandOver`.
