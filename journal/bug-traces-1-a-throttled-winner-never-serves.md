# traces-1: on a throttled bucket, a winner that had been away never served (open in part)

**Found by** an independent test of [N13's fix](bug-known-N13-a-rollback-with-the-records.md), which caused it.

**How it showed.** At three reads a second, a standby won the lease and served nothing for as long as the throttle lasted. 13136ef0 took 7 s. So it was with two voters.

**Cause.** Such a winner makes three listings, and all had to succeed in one attempt.

**Tried first.** To make its two looks one after the other changed nothing, since one of them is two listings at once.

**Fix.** After a first attempt has failed, the winner makes one listing at a time, and keeps each answer. Each is still made after its bid has landed, which is all that the model asks.

**Cost.** After one failed listing, such a takeover takes three trips where it took one.

**Left.** With real processes that standby now serves after 9 s. At two reads a second it still does not, nor does the last of two voters at three. By reading, their next announcement needs the records and its listings in one attempt too.
The same rule there is left to try. N13's fix stays, since that bug lost writes.

**Tests.** `TestAThrottledStandbyTakesOver` in test/sim, with a planted mistake. Its first draft allowed two reads a second, and it has the finder's three. `TestTheLastOfTwoVotersTakesOverOnAThrottledBucket` is marked.
