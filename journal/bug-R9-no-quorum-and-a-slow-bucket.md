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

**Cause,** in part. With its lease running, a leader without voters needs two requests for each put of the head. Once the lease has lapsed it needs four, since [R1's fixes](bug-R1-a-head-that-is-put-back.md) have it read the
records before it puts its own, and the head after. In a trace at 2.5 s a request, a put was taken in 15.4 s after it had landed, so its lease was already over, and nothing could be uploaded or committed.
That is more than four requests explain. A lease of 20 s did not help at 3 s a request. With one of 30 s writes went on, with gaps of up to 156 s.

**Why it stays.** The record cannot go beside the read of the records, for it would then tell of a head on a second branch. And without the last read a rival may have bid from a head that was put back.
Undoing the fix would bring back the loss of confirmed writes, which is worse. Letting uploads go on with a lapsed lease would break promise 12. No fix was built.

**Test.** `TestALeaderThatLosesItsQuorumGoesOnWritingThoughEveryRequestToTheBucketIsSlow` in `test/sim`, marked as expected to fail.
