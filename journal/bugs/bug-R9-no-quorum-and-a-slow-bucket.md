# R9: without a quorum, a very slow bucket stopped writes altogether

**How it showed.** In the simulation, a leader lost both followers while every request to the bucket, reads too, took about 3 s. It kept putting the head and emptied the voters,
but committed nothing in five minutes. At 2 s a request, writes paused for up to a minute.

**Cause.** A put renewed the lease only once it was taken in, and [R1's fixes](bug-R1-a-head-that-is-put-back.md) had put three requests before that: a read of the records, a put of its own, and a read of the head.
The lease runs from when the put was sent, so it was nearly or wholly over by then. A leader with a lapsed lease commits nothing, and has no short way for its next head either. So it never caught up.

That explains 12 s, and we had seen over 15 after the landing alone. The rest is the simulation's: it reads the listing and the three records one after another, and `slowReplies` delays each,
where a node reads them side by side. So in that story one read of the records takes 12 s. We left the story as it was.

**Fix** (`protocol/announce.go`). The lease had two uses, which are now apart.

- It permits uploads and commits. For that a put renews it as soon as it is known to have landed, as it did before R1. That alone confirms nothing.
- Without voters it shows that nobody else serves. For that only a head that is announced counts (`unrivalled`), since a rival may be waiting out one that was put back.

A leader commits by the tip of the last head that is announced (`claim`), and no longer by that of the last that it has taken in. So without voters it can take a head in as soon as that has a witness,
and put the next while the record goes up. Only one head is ahead in this way, so that two records are not on their way at once. A head that changes the voters is announced first, as before.

**Result.** The longest gap between commits in three minutes, over ten seeds. It comes just after the quorum is lost, and afterwards commits follow each other at about one request.

| each request takes | at de2a8f9 | now | with the records read one by one: at de2a8f9 | before | now |
|---|---|---|---|---|---|
| 1.5 s | 4 to 11 s | 8 to 15 s | 4 to 13 s | 17 to 20 s | 26 to 45 s |
| 2 s | 5 to 12 s | 11 to 19 s | 9 to 31 s | 24 to 51 s | 40 to 52 s |
| 3 s | 8 to 17 s | 17 to 30 s | 8 to 48 s | for ever | 48 to 104 s |

The column "before" is of an earlier run, of one minute. "Now" includes R1's later fix, which reads the records once more. A cluster that has no voters to begin with pauses for 6 to 8 s at 3 s a request, and did for 4 to 8 at de2a8f9.

**Tests.** `TestALeaderThatLosesItsQuorumGoesOnWritingThoughEveryRequestToTheBucketIsSlow` failed before. `TestWritesThroughASlowBucketPauseOnlyWhileTheVotersAreEmptied` bounds the gaps.
`TestALeaderWithoutVotersConfirmsNoWriteByAHeadOfWhichNoRecordTells` and `TestALeaderWithoutVotersAnswersNoReadByAHeadOfWhichNoRecordTells` guard R1, and
`TestWithoutVotersARecordGoesUpBesideTheNextHead` the overlap. There are four new planted mistakes, and two older ones were brought up to date.
`TestTheRecordInTheBucketTellsOfEveryWriteThatTheBucketAloneConfirmed` looks every 5 ms. A form of it failed with and without this fix, until records were put on a condition (R1).
The 50,000 fresh seeds from 62,000,000 passed with this fix and L7's.

**Cost.** What is left of the gap is R1's: the first write after the quorum is lost waits for seven requests in a row. A busy leader without voters makes up to twice as many puts a second as it did with R1's fixes alone.
A leader whose put has landed on a head that was put back may upload chunks until it has read the records. No head names them.

**Attacked** with real processes, once each at 1.5, 2 and 3 s a request, with both followers paused. The longest gaps were 10, 13 and 18 s, and no write was lost when the leader was then killed.
The checker's *shrink-slow-leases*, *shrink-strand-leader*, *shrink-pause-leader*, *bucket-late-puts* and *bucket-lost-replies* passed with seed 880102.
