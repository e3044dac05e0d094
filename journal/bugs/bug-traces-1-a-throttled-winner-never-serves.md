# traces-1: on a throttled bucket, a winner that had been away never served

**Found by** an independent test of [N13's fix](bug-known-N13-a-rollback-with-the-records.md), which caused it.

**How it showed.** At three reads a second, a standby won the lease and served nothing for as long as the throttle lasted. 13136ef0 took 7 s. So it was with two voters.

**Cause.** Such a winner makes three listings, and all had to succeed in one attempt.

**Tried first.** To make its two looks one after the other changed nothing, since one of them is two listings at once.

**First fix.** After a first attempt has failed, the winner makes one listing at a time, and keeps each answer. Each is still made after its bid has landed, which is all that the model asks.

**Cost.** After one failed listing, such a takeover takes three trips where it took one.

**What that left.** The standby served after 9 s, but not at two reads a second, and nor did the last of two voters at three. A trace of each request in the simulation showed four causes.

- A check read the records and then the head. The records took each read that was allowed, the head was refused, and the check began again. That also starved the winner's look. 13136ef0 had this one too.
- An announcement needed the records, one or two listings and the head in one attempt.
- A look beside the records took the read that they needed.
- A leader with silent followers polls the records for petitions, and each poll made a look as well.

**Second fix.** Once the records are read, the rest of an attempt is made one read at a time, and each is repeated for up to three seconds (`insist`). To every rule that is a slow read, so the models stand.
After a failed read the look waits for the records. An announcement that got only one of its answers makes its reads in turn, which replaces its growing pause. A leader's poll makes no look.

| Median gap in the simulation, with two voters and a leader that hangs | 2 reads a second | 3 | 5 |
|---|---|---|---|
| 13136ef0, and the first fix | over 60 s | over 60 s | over 60 s |
| with the repeats, and the announcement in turn | 48 s | 24 s | 16 s |
| with all of it | 28 s | 20 s | 13 s |

| The finder's runs, with real processes | 13136ef0 | now |
|---|---|---|
| a standby at 3, 2 and 1 reads a second | 7, 6 and 8 s | 8, 11 and 13 s |
| two voters at 3 and 2 | 23 and 22 s | 14 to 18, and 28 s |

**A chance failure.** `TestALeaderIsReplacedWhileTheBucketAllowsThreeReadsASecond` in test/faults once had a gap of 6 s. Its log shows that the winner had not yet read the records after 3 s, while watchers were reading chunks.
Its pause grew to half a second, so they got most of the reads. While the listing itself is refused, that pause now stays at 100 ms for the first three seconds (`listPause`).
In a simulation with a rival for the reads that asks thirty times a second, the median gap was 5 s with 13136ef0 and over 15 s after N13's fix, and is 4 s now. At ten times a second it was 0.7 and 1.8 s, and is 1.5 s.
With almost no pause those were 1.5 and 0.7 s. But that broke the story that bounds the refused reads, and the listings used up the reads for fifty changed records.
A takeover still needs two reads where it needed one. In six runs of that test side by side, under -race on a busy machine, the median gap was 1.1 s, and 0.6 s with 13136ef0.

**Cost.** The first check after a failed read takes its trips in turn. A read that keeps failing beside sound records is sent up to twenty times a second.

**Third fix.** At one read a second, some takeovers among three voters still did not end. The listing of the records took a read, and a changed record was given up after 0.7 s, just before the next was allowed.
The last two records that a call needs are now tried for over 2 s. In 500 seeds the median gap was 2.3 s, and the worst 5.8 s. It costs 2 s more to learn that such a record cannot be read.

**Not mended.** Without voters, at one read a second and with clients waiting, a simulated standby may win and not serve within 90 s. A trace shows its own checks of the head overlapping, and taking each other's reads.
One check at a time was tried, for a winner that has not opened its epoch and whose last read failed. The same 14 seeds of 30 failed with it as without.
With one client, six real standbys of six served within 14 s.

**Tests.** `TestAThrottledStandbyTakesOver` and `TestTheLastOfTwoVotersTakesOverOnAThrottledBucket` in test/sim, each with a planted mistake. The first one's first draft allowed two reads a second, and it has the finder's three.
`TestOneOfThreeVotersTakesOverAtOneReadASecond` has one too. `TestAStandbyTakesOverAtOneReadASecond` shows what is left, and is marked as expected to fail.
