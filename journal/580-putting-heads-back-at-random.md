# 580: Trying to break notices, renewals and zones

Somebody who wrote none of [440](440-a-takeover-in-two-trips.md), [455](455-renewals-leave-the-log.md) or [480](480-a-seat-left-empty.md) tried, in the simulation and the model. One fault was found, and mended. 2027-01-08.

## A bidder dropped writes that it had helped to confirm

We found it by asking when a follower's word can be trusted not to be a rival's. A bid lands, and its answer is slow. A head from *before* the one that it was over is put back, and another node wins the same epoch from that.
The second winner's head has no higher counter than the bidder knows, so it does not settle the bid. The bidder follows that winner, and the two confirm writes. Then it hears that it has won, and cuts its log back to what it had bid with.

The story of that panicked in eight seeds of ten, since those entries were known to be committed. One that the bidder had only acknowledged would have gone without a word, and been left on one disk.
It needs no notice: only that the bidder's record is late, and its read of the others' early. Now a node leads no epoch in which it has followed another.
`TestABidderThatHasFollowedAnotherWinnerOfItsEpochKeepsWhatItAcknowledged` has a planted mistake. The model has no logs, so it could not have seen this, and the new seeds below did not.

## Heads that are put back at random

Every test of a head that is put back was a story, and so tried only the orders that its writer had thought of. No seed put a head back. The checker could not have stood it: it takes each head's entries for
the history, and a stray head has some that nobody confirmed.

`TestPutBackSeeds` cuts off or pauses a leader, holds up bids and records, and puts back one of the last three heads within a second of a takeover. Half of the time the newest comes back later.
Only what a node shows joins the history there. Reads, writes, request ids and key leases are checked as in every seed. It does not check that the cluster mends, nor what tools make of the bucket, and it puts no record back.

| mistake | caught? |
|---|---|
| A notice stands for the win | Not in 1,500 seeds of the first form, in which the old leader had usually read of its successor. Now in about one seed of 200. |
| An announcement does not wait for the record | one of the first 1,000 |
| An announcer takes no notice | Not in 1,000. It needs two winners within one request, which only the story and the model reach. |

The shipped code failed one seed of the first 6,000, and that was the checker's fault: a copy of an older put landed on the head that was put back, and moved the end of the lease backwards.
With the fix above and [581](581-what-is-left-of-a-failover.md), the 10,000 from 137200001 passed, as did 3,000 ordinary seeds and 300 with zones from 137100001.

## The doubt about nodes of v0.2.0

[485](485-a-second-reading-of-takeovers-and-renewals.md) asked about a notice over a new winner that died before any record told of it, which an old leader would ignore.
It ignores the field, but not the record. A notice has the mark of the head that was bid over, and that is the dead winner's. So the old leader halts.

The model now has such a leader, and finds one history in 63,337 states. It finds two if a notice is given over the old leader's own head, or if it lacks that mark.
The model has no second old node. But until a later head is announced, the voters are processes of the old build, so the winner has no quorum, and confirms nothing without putting the head again.

## The stories that fail beyond their ten seeds

`-tellings` runs a story with more. The stories of takeovers, rollbacks, zones and key leases were given 100 seeds and nine minutes, in which not all of them finished. These failed:

| story | seeds | what it is |
|---|---|---|
| `…CutOffAMomentAgoConfirmsNothing…`: "two histories" | 69 | The leader's put lands on the head that was put back, with pending entries. No node has shown them. It is the known [extra put](bugs/bug-R1-a-head-that-is-put-back.md), and the new seeds run on past such puts. |
| `TestAThrottledBucketDelays…`: too many reads | 26, 38 | Hedged copies, with those of the change of voters that follows. In seed 26, which we traced, the gap was 0.28 s. |
| the same, at 3 reads a second | 39, 71 | Gaps of 1.008 and 1.006 s, against 1. |
| `TestWritesGoOnAboutHalfASecond…` | 32 | A gap of 497 ms, against 490. |

[405](405-settings-belong-to-the-cluster.md)'s other two are gaps as well. No limit was changed.

## A superseded node's backlog

It is not saved in the bucket, and that loses nothing beyond what the recovery gave up. A recovery has sealed logs, with their spills, from enough voters, or else was told to give nodes up.
The superseded process takes in no head of the new history, so it trims nothing. Its next incarnation [sets the backlog aside](500-breaking-the-outage-lease.md). This is a reading.
That folder is one of the sixteen that are kept, so sixteen later ones delete it.

## Renewals and zones

Two in five of the new seeds have key leases, so renewals are checked across a head that is put back. We also went through a renewal that meets an uncommitted idling, revocation or second grant, and found nothing.

The seeds with zones lose one only when the cluster is healthy. `TestAZoneThatIsDestroyedAmidARollingRestartTakesNoWriteWithIt` destroys it at any moment of a change of voters. It passed 60 seeds with three voters, and 60 with five.
