# R9: without a quorum, a very slow bucket stopped writes altogether (open)

**How it shows.** In the simulation, a leader loses both followers while every request to the bucket, reads too, takes about 3 s. It keeps renewing its lease and empties the voters,
but commits nothing in five minutes. These are the longest gaps between commits in the first minute, over ten seeds:

| each request takes | at de2a8f9 | now |
|---|---|---|
| 1.5 s | 4 to 15 s | 17 to 20 s |
| 2 s | 4 to 27 s | 24 to 51 s |
| 2.5 s | 5 to 32 s | the whole minute, but for one of 34 s |
| 3 s | 6 to 38 s | the whole minute |

If only the puts are slow, commits go on: at 2 s a put the longest gaps are 7 to 9 s, where they were 4 to 6.

**Cause.** Not looked into. The reads and puts that [R1's fixes](bug-R1-a-head-that-is-put-back.md) added are the likely one. No fix was tried.

**Test.** `TestALeaderThatLosesItsQuorumGoesOnWritingThoughEveryRequestToTheBucketIsSlow` in `test/sim`, marked as expected to fail.
