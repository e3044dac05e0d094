# A crowd of new wide watches deposed the leader

S16

**How it showed.** `go test ./test/abuse -full -run TestWatchesThatAreNeverRead/open` failed now and then: the leader logged a stall, of up to 1.4 s, and was replaced.

**Cause.** It is not the unread watches. If all 100,000 are open before the large transaction, the bystander's slowest write takes 13 ms. It is those that are
still being opened afterwards, and that begin in the past.

1. Each looked up 4,096 keys in the index, on its own goroutine and in no queue. That was 45% of the leader's processor time.
   Go's run queue was once seen with 12,000 goroutines in it, and the leader's steps wait in the same queue.
2. Each pass over the transaction listed a quarter of a million matches before it found that they were too many. That was 2 GB of garbage in 3 s,
   so the collector ran most of the time, over the stacks of all those streams.

**Fix.** A new watch looks at 32 keys for nothing, and takes a turn in its client's queue for more. A large record's matches are counted before they are listed.

**Tests.** In internal/watch, `TestWideWatchesTakeTurnsAtSkippingTheirPast` and `TestNothingIsListedOfARecordThatIsTooLargeForAPlan`.

**The original reproduction** depends on chance: on a busy machine it deposed the leader in 1 of 3 runs of the code that the bug was found in, and in none of about a dozen
just before this fix. It passed 7 of 7 with the fix. Held to three cores, the bystander's p99 fell from 570-700 ms to 130-140 ms, and its slowest write to 340-490 ms.
With only the first half of the fix the p99 was 240-530 ms. On two cores, and once on six that others were using, a write still took 0.8 s.

**Cost.** A client's wide watches begin at the pace of a quarter of the cores. More of the attacker's streams get opened in the test's time, so its peak is 2.5 to 3.3 GB of 4, where it was 2.2.

**Attacked.** By reading only, which found nothing. What tests it fails without the fix, and passes under the race detector on one core.
