*Logged renewals and their margins are replaced by [455](../455-renewals-leave-the-log.md).*

# F32: One stall makes the answer to a renewal short (narrowed, and open)

**Found by** the check of the promises, with seeds 270612, 270620 and 270623.

**How it showed.** At the end of a stall of about 4 s, renewals of leases of 10 s were answered with 6 to 9 s, and at the end of an outage of the bucket with as little as 1 s.
Each TTL was true, and no lease ended early. The checker's `renewed` demands the whole TTL.

**Cause.** A renewal that comes out late is made again. If its holder may be about to give up, the late one is answered instead, less what it has lost
([G1](bug-G1-leases-behind-a-slow-bucket.md), [T2](bug-T2-two-puts-outlast-a-renewal.md)). That was built for commits that keep being slow, but the first of those looks just like one stall.

**Fix.** The node need not tell them apart, if it makes use of what has committed.

- etcd's client repeats an unanswered renewal every 500 ms, and the repeats have wider margins. When a stall ends they commit along with the first. If one is still within its margin, the whole TTL is true, and is the answer to all before it.
- If the stream has had no answer for so long that etcd's client has given up all the leases that wait, the second try gets 2.1 s.
- An answer that comes before its commit was always at least a second short. Now it is whole if the lease has that much left, and is longer than 8 s.

**Tests.** `TestRenewalsAreAnsweredWithTheirFullTTLAfterAnOutage` and `TestAnEarlyAnswerIsNoShorterThanItNeedBe`, in internal/server/etcdapi. Without any one of the three parts, one of them fails.
E4's marked test stopped failing with puts of 3 s, by a narrow margin. E4 is not fixed, so it now goes on to puts of 4 s.

The three runs were repeated once each, unchanged, side by side on six cores:

| seed | short answers before | now | outcome |
|---|---|---|---|
| 270612 | 180 | 14 | **Failed** `renewed`, and no other rule. |
| 270620 | 2,755 | 0 | Passed. |
| 270623 | 500 | 0 | Passed. |

**Does a holder lose by it?** A test that is not kept ran 7,200 of etcd's holders on a simulated clock, with TTLs of 5 to 30 s, through stalls of 3 to 11.5 s and through puts of 1.2 to 2.6 s.
In four runs 2,414 to 2,417 gave up before, and 2,408 to 2,411 now. None that always kept its lease gave it up in over two of the four, and no TTL was false.
After a stall as many gave up leases of 8 s or more as before, though most short answers were gone. So it is the stall that makes them give up, and not the short answer.

**Cost.** After a stall of over 7 s and over two thirds of the TTL and a second, a late answer may come up to 2.1 s later, if commits are still slow. A client that waits longer than etcd's usually does could give up meanwhile.

**Attempts that failed.** That test showed holders lost by each of these.

- Waiting for the second try if only the oldest batch's holders have given up. Those behind it on the stream have not.
- Taking off only the lateness of the least late repeat, and giving leases of 7 s a whole early answer.

**Second fix.** `TestRoutesRideOutARandomMixOfFaults` had failed by this bug, in one run of three. Its leader was cut off, which takes about 4 s to mend, and its clients send no repeats. If the epoch has changed while a renewal waited,
that explains its lateness, and the second try is waited for. `TestAnOldHolderIsToldItsFullTTLAfterASlowFailover` failed before. The cost is that a new holder gives up after a failover that is one commit shorter than before.

**Still open.** A short answer is given if a holder may be about to give up, and neither a repeat nor the second try has committed in time. So it is for a client that sends no repeats, for a stall that outlasts
the margins of the repeats in flight (about 11 s), and for one that ends in two steps, as in all 14 answers above.
`TestAnOldHolderIsToldItsFullTTLAfterASingleStall` and `TestALongerLeaseIsToldItsFullTTLAfterAnOutageOfTwoThirdsOfIt` are marked.

No waiting can cure all of it. In one of those 14, the answer after the short one came 10.7 s after the last whole one, so a holder that had been kept waiting would have given up. These were worked through, and not built:

- To count commits as slow only after two. A holder of 10 s does not outlast the second, and keeps its lease today.
- To remember which leases a stream has had an answer for, and let those wait a second more. It would have cured most of the 14. But it takes memory for each lease of each stream, a stream that a proxy has moved counts as new,
  and a client that begins to keep the same lease alive anew allows only 5 s again.
- To give every renewal the widest margin. Dead holders would keep their keys 5 s longer, against promise 31.

**Attacked** at 24aec65, with real processes. In twelve stalls of 2.5 to 7 s, of followers, leader or bucket, none of over 350 leases that were left alone ended before its last answer said. About as many more were revoked and granted anew meanwhile.
An answer can then have the old lease's TTL, as a renewal that came just before the revoke may. In 27 failovers of up to 4.7 s, with 90 of etcd's holders each, 54 gave up before both fixes and 21 since, none with over 8 s.
Short answers fell from 201 to none. A second reader found the changed tests as strict as before. E4's still runs puts of 3 s, but while it is marked it would not tell if those failed again.

## Third fix, which was undone: the node makes the repeats

**Could it still fail `TestRoutesRideOutARandomMixOfFaults`?** That test's clients send no repeats, so yes. It passed 24 runs of 24, four at a time on eight cores. Under the race detector, with five runs on six cores of an overloaded machine, the nodes gave 195 short answers.
There tries took seconds each, and runs failed by other stalls too, so that shows only that the path is reached.

**Fix.** A stream whose oldest try has waited 2 s begins a spare renewal of all that waits, with the widest margin, and another every 2 s. A spare answers no request, and counts as a client's repeat does.
None is begun while commits are known to be slow. A node may have 100 renewals in flight in place of 32, which covers the 20 s for which one can wait. A late try waits at least 50 ms for those that committed along with it.
What makes a TTL true is unchanged.

**Tests.** The two marked tests above pass unchanged. `TestAClientThatSendsNoRepeatsIsToldItsFullTTLAfterAStallOfAnyLength` failed before too.
A test that is not kept ran 3,300 of etcd's holders, with TTLs of 5 to 30 s, through stalls of 3 to 11.5 s and puts of 1.2 to 2.6 s. In two runs 688 and 688 gave up before, and 687 and 692 now. No TTL was false.

**Cost.** In a stall each stream that waits renews its leases once more every 2 s, and a node goes on logging five renewals a second for 20 s in place of 6.4. A lease whose renewal waited over 2 s can outlast its TTL by 5 s, as after a second try.

**What is left.** The first try commits, and the spares only a step later, as when they go in the next put. If that step is longer than the patience that is left, the answer is short. The patience is least after a stall of just under 4.2 s, or of over half the TTL.
`TestAnOldHolderIsToldItsFullTTLAfterAStallThatEndsInTwoSteps` is marked. A first renewal looks the same, and its holder would give up if it were kept waiting.
So the random mix can still fail: by such a stall, or if two commits in a row take over 2 s, where the guarantees allow a short answer and that test does not.

**Run again,** on an overloaded machine. Seed 270612, unchanged, still **failed** `renewed`, with 6 short answers where it had 14. The three that it printed were in *shrink-to-one-wipe*. Seed 270611, with seven of its faults, **failed** it with 508.
The three that it printed were in *stop-all-wipe*, while the new leader's process stalled again and again. Three rounds of that fault alone then passed, both with this fix and without it, so the failure is not shown to be older than the fix.
No other rule broke in any of these runs, and no lease ended early.

**Attacked** after the third fix, with 30,000 leases on real nodes, on 1,000 streams without users and on 3,000 with. There were stalls of 4 and 7 s, a paused leader and 35 s without the bucket, and some holders stopped after a late answer.
No lease ended before its last answer said, every one ended, and writes were quick again within seconds. With users, two stalls logged 16 to 43% more entries than before the fix.
In one of four such pairs of runs, when the machine was most overloaded, 1,019 leases of 10 s expired while their holders waited, against 1 before the fix. In the other three none did.
A second reader found the two unmarked tests unchanged but for their comments.

**With and without the third fix,** at 6d8269f: 50,000 leases of 10 to 40 s and 3,000 puts a second, through stalls of the bucket (3 s), the followers (3 s), the leader (4 s), and bucket and followers together (5 s). Other work shared the cores, unevenly.
Each cell is the leases gone 15 s after the last stall, with the fix / without it. Their holders never stopped renewing.

| users | streams | cores | pairs |
|---|---|---|---|
| no | 50,000 | 8, then 4 | 0 / 0, 0 / 0 |
| yes | 10,000 | 8 | 0 / 0, 0 / 0 |
| yes | 50,000 | 8 | 10,325 / 2,015, too slow to count / 1,448, 68 / 0, 0 / 0 |
| yes | 25,000 | 4 | 3,258 / 563, 2,553 / 3,218, 180 / 1,108 |
| yes | 50,000 | 4 | both too slow to count |

With users, a stall can overload the cluster with or without the fix: a node that cannot catch up in 50 ms logs each stream's renewal alone, and so each spare. The fix makes that worse.
In all seven overloaded pairs it answered 12 to 49% fewer renewals, and made fewer puts in the last 20 s. That more leases expire is likely, but these few pairs do not prove it. Leaders fell about as often (4 needless epochs against 5), and none in 39 s with no fault.
A build that begins no spares while users are on lost 0 and 1 leases in two runs, beside 68 and 690 with the fix.

**So the third fix was undone,** with its own two tests, and the two before it are marked again. Without users it gave no fewer short answers at that load, and with them it fed [an overload](bug-F102-renewals-that-go-alone.md)
in which leases expire. A short TTL that is true is the lesser bug.

A second reader found the code and those two tests just as they were before the third fix. So the tests demand what they did then, and less than with that fix: nothing now tries stalls of every length, or one that ends in two steps.

## Fourth fix: a silent client is not etcd's

**How the random mix could fail.** Its seed is fixed, and its third round cuts links of the leader's for about 3 s while the bucket loses replies. A renewal comes out late, in the same epoch, and is made again.
If the second try then meets a takeover, the first is answered after 4.2 s, with a short TTL. In 13 runs, five of them under the race detector and some at a load of 150, that never happened. But first tries took up to 2.0 s
within an epoch, and others up to 2.9 s across a takeover, so one after the other would have done it.

**Fix.** The 4.2 s are for etcd's Go client, which allows a first renewal 5 s. That client repeats an unanswered renewal every 500 ms, also through the proxy. So a stream that has sent nothing for 3 s is another's, which can only go by its TTL.
It is kept waiting for the second try for up to half of the least TTL, and 10 s at most. That is not done if the call has a deadline, or commits were known to be slow, when its holder may have been told of less.
No more renewals are made than before, and what makes a TTL true is unchanged. Nor has the random mix been changed.

**Tests.** `TestAnOldHolderIsToldItsFullTTLAfterASingleStall` passes unchanged, and is no longer marked. `TestTheSecondTryIsWaitedForOnlyIfItsClientWillWait` has the two stalls of the mix, and failed before.

**Cost.** A client with a timeout that it does not send, of between 4.2 s and half of its TTL, can time out where it had a short answer. So can etcd's, if all its repeats are held up for 3 s. The lease has been renewed by then.

**Still open.** A client that repeats is answered as before, so `TestALongerLeaseIsToldItsFullTTLAfterAnOutageOfTwoThirdsOfIt` stays marked. The random mix now needs a renewal that waits 10 s, a try of over 5 s, or
[an early answer](bug-F97-early-answers-are-short.md), which takes a commit of 2.1 s and then a try of 4.2 s. None of its small run's faults lasts that long.

**Run again.** The random mix passed seven runs of seven with the fix, three of them under the race detector, on an overloaded machine. It had passed without the fix too, so the proof is the test above.

**Attacked** at b89f418, with the repair of [F102](bug-F102-renewals-that-go-alone.md), on real nodes with users beside c481400. Six times the bucket and both followers were paused for 1.5 to 3.5 s, and at once again for 3 to 6 s.
2,000 silent streams with leases of 20 s got no short answer, against 175. None of 1,500 leases of 15 s was given up by etcd's client, with either build. No held lease expired, and none of 200 that were let go ended before its last answer said.
Takeovers in mid-wait, the proxy and other stock clients were not tried. By the code, the cost also falls on a silent client that renews only at half of its TTL: its answer can come just as that runs out.
A second reader found the unmarked test unchanged but for its comment, and so as strict.
