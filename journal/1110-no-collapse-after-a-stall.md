# No collapse after a stall

Decision: the rivals of a hot key wait without goroutines and without the leader, and the one attempt that can win passes the queue. A write that a stall has made late is never one too many. 2027-01-10.

## The problem

On [nine machines](1082-the-target-on-nine-machines.md) a stall of a second or two kept one node behind for up to a minute, with the leader idle.

Three nodes with one core each showed it, once the load was scaled down whole: a fifth of the rate, and Zipf's offset a fifth too, so that the hottest key still got about 15 writes a second. With the usual offset, and the load spread over the nodes, the same pause was over in 3 s.
In a run that never recovered, thousands of attempts a second lost their compares while none timed out. So the cause here is the hot keys, and the repeats of calls only add to it.

A key takes one compare-and-set in a round trip. A stall leaves a line on thousands of keys, and the catching up makes the round trip long, so the lines grow. [Each loser](1073-a-line-for-a-contested-key.md) was held for a second at most, on a goroutine of its own.
It then came back with its value, stood in the gate's queue, and went to the leader. Some thousands of them fill a node, and that keeps the round trip long.

Two things made it worse. When a told loser was slow to return, all the others were told at once. And what the sockets had held during the stall looked like a growing queue, so the gate refused writes, whose clients sent them again at once.

## What was changed

1. Losers wait without goroutines, for half of their call's time or 3 s, within a quarter of `--max-inflight-bytes`. A quiet key lets four times as many go in each round, and not all.
2. The attempt that a line waits for has a lane of its own in its caller's share.
3. After a silence of half a second the gate is as patient as after a takeover.
4. While a key has a line, any other attempt at it takes only a read barrier, and joins the line. Its own node then finds that it has lost. If it has not, it goes to the leader after all.

## The figures

All writes go to a follower, which is paused for 2 s. Its capacity is about 5,800 a second. Clients wait 2 s for an attempt, and have 20,000 in flight at most. The time is from the end of the pause until under 500 writes are unconfirmed.

| offered a second | before | with 1 to 3 | with all four |
|---|---|---|---|
| 5,000 | never; 2,300 a second confirmed | never; 700 a second | not run |
| 4,300 | never; 1,200 a second | not run | not in 11 s; 3,900 a second over the run |
| 4,000, alternately | not in 16 s; 15 s; not in 16 s | not run | 12 s; 10 s; 10 s |
| 3,500 | not in 11 s | not run | 8 s |

At 4,000 the p99 over the whole run was 12.5, 11.1 and 11.2 s before, and 7.3, 6.3 and 6.7 s after. **A queue alone would take 4.5 s, so the goal is missed by a factor of two,** and near nine tenths of the capacity a stall can still last.
The rest is the hottest keys, which drain at one write in a round trip, and a loser's second attempt. In their one run the first three changes gained nothing by themselves. No other change was measured alone.

With the day's other changes as well, which also add capacity, two runs at 4,000 took 8 and 9 s, with a p99 of 4.6 and 5.6 s.

With all three nodes paused, single runs went both ways: 7.5 s against 5 before with the plain client, and 8 s against 10 through package `client`. Most of those had a takeover, because every stream timed out as the nodes woke. A stream's timeout now leaves the process's own pause out.
A follower that is paused costs users of package `client` next to nothing, since they leave it.

On nine machines the median was then back 5 s after a gap of 0.6 s, but the hottest keys took 15 to 25 s. One cause was plain: a line heard of a change only at the next look, and with thousands of lines those were tens of milliseconds apart.
A node whose own attempt wins now tells the next loser at once. That has no figure of its own. With values of up to 256 KB, 3,000 writes a second and a pause of 3 s, the build before it recovered in 14 s once and not at all once, and the build with it had 400 to 700 writes left after 16 s.

## Late, and not one too many

A write whose deadline was near was told `too many requests` unless writes had stopped at that very moment. A floor of half a second under every deadline hid that only for short ones.
The gate now notes its longest silence: a time with writes under way and none answered. A write that spent half of its wait in one, or had under half a second, gets `Unavailable` with "not applied". The node decides that in one place, for the leader's refusals too.

## A leader on one core

Offered 9,000 to 11,000 writes a second for 10 to 20 s, a leader on one core was replaced in all four runs, and twice in one run of the day's first build. Its followers lose it again and again, probably since its heartbeats wait in Go's one run queue.
With `GOMAXPROCS=4` on that core it stayed in both runs, but confirmed about half as much. So nothing was changed, and the promise that an overloaded leader keeps its lease does not hold on one core.

## Not kept, and not tried

- **A bound on the gate's base, by the callers' deadlines.** In an overload the window still grows to a second of work, since even a lone write is slow on a node whose processors are full. But a node whose stream really lags by 0.7 s would then lose most of its throughput, and that is the likelier case. It was written, and dropped unmeasured.
- **A repeat that joins its first copy.** Only package `client` and the proxy send ids, and they mostly repeat at another node.
- **An answer before the node has caught up.** The node that collapsed here was not behind its leader.
- **Four fifths of the capacity at ten times the load** needs a refusal to cost a fortieth of a write, which is less than reading it does. To leave the excess unread would reach that, but then nothing is refused within a second.
