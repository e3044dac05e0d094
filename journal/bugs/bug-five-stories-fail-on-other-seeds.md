# Five stories failed on seeds that CI does not tell them with

**Found by** a change to the simulation. It gave a node one more step whenever a stream to it opened, which shifted every later random draw. Five stories then failed among their usual seeds.

**Wrong guesses.** The new link that the step announced, and the rule for refused connections. With the same input given outside a step, the usual seeds pass.

**They were not new.** With `-tellings 150`, 7e9f140d and a747acb9 first fail at the same seeds and the same simulated times. Three were faults of the product, and two of the stories.

| story | seed | cause |
|---|---|---|
| `TestWritesThatAreHandedBackAreServedBeforeNewerOnes` | 29 | [The same writes lost their turns again and again.](bug-stories-1-turns-that-were-taken-for-nothing.md) |
| `TestAVoterThatHasSavedItsLogVouchesForNoCaretaker` | 17 | [A caretaker was dismissed in its first round trip.](bug-stories-2-a-caretaker-dismissed-at-once.md) |
| `TestALightNodeGetsOnlyTheValuesThatItWants` | 31 | [A light node judged its needs by a handful of entries.](bug-stories-3-a-sample-of-a-handful.md) |
| `TestAKeyLeaseThatIsRenewedAsALongCutEndsGainsNoneOfIt` | 61 and 130 | The story, below. |
| `TestALateBidderKeepsWhatItAcknowledgedThoughItNeverHearsOfTheCommit` | 254 | The story, below. |

## The stories that were changed

**The key lease.** The story ended the cut and the outage in one instant. About once in a hundred, a follower's trial of the bucket landed before its stream to the leader was back, and one follower sealed in vain.
The leader stepped down for it 3 s later, and a new leader gives every key lease its whole time again, as it must. The story is about one leader's clock, and had not made sure of one leader.
It now ends the outage after its second of renewals, and also requires that the leader stays. Its limit is unchanged, and its planted mistake is still caught.

**The late bidder.** The story puts an older head back, and hides every trace of the later one so that a second winner serves. It forgot the old leader's own record, which is refreshed 3 s after it last changed.
In seed 254 that fell in the 19 ms between the later head and the kill, so the second winner rightly halted. The story now loses those puts too. No check has changed, and its planted mistake is still caught.

**The light node,** in seeds 192 and 211. A node tells its wishes in answer to entries, and the story gave it 100 ms, in which now and then none came. It now waits for one entry, and then 10 ms.

## The second reading

A reader who wrote none of these changes compared each story with what it replaced.

- **The key lease** had lost a case: a cut and an outage that end together, often with a takeover. `TestAKeyLeaseThatIsRenewedAsACutAndAnOutageEndTogetherGainsNoneOfThem` has the old timing again.
  In its usual ten tellings it is the old story exactly. With more, one in thirty may have a late takeover, after which the lease must still expire. It passes 150 tellings.
  A first version counted every takeover, and failed at the 38th: they are common, and only late ones lengthen the lease.
- **The late bidder** is as strict. The change hides one more trace, which leaves the bidder less help, and no check has moved.
- **The light node** was given up to a whole `Lease` for an entry to reach it, so a stream that stalled would have passed. It now has 10 ms from the next commit.
