# 581: What is left of a failover, and why it still takes two puts

Decision: the voters read a dying leader's last head early, and `--leader-timeout` is 200 ms. A takeover keeps its two trips. 2027-01-08.

## The problem

A silent leader stopped writes for 0.47 s in the median and 0.94 s at worst, and the goal of 0.5 s to the last watcher needs about 0.35. With puts of 2 s a kill cost 2.7 s, against a goal of one put.

The floor is the timeout and two trips. Each trip is the slower of two requests, each the fastest of eight, which is 91 ms with the emulator. That makes 432 ms with a timeout of 250, and 382 with 200.
The nodes' logs show that little else is left: at full size the bid leaves 1 to 4 ms after the leader is lost, lands in 61 to 107 ms, and the winner serves 77 to 193 ms later.

## What each change gains

The longest gap between confirmed writes in ms, as the median and the worst: `bench failover --scale 0.01 --rate 500`, with the builds side by side on a machine with a load of 45 to 75.

| | rounds | before | the head is read early | and a timeout of 200 ms |
|---|---|---|---|---|
| paused | 16, 16, 30 | 485; 916 | 472; 534 | 448; 578 |
| killed | 16, 16 | 213; 299 | 254; 397 | |
| killed, once more | 27, 27 | 223; 368 | 230; 376 | |
| killed while puts take 2 s | 20, 20 | 2,758; 3,871 | 2,725; 3,614 | |
| the same, once more | 20 | | 2,625; 3,426 | |

So the early read removes the tail of a silent death, where a stale head cost two trips. After a kill it saves one of those two, in one death of six, and **that does not show** among these rounds.
Each of those deaths led to one takeover, and no more.

On a quiet machine, with the whole fleet behind a proxy (`bench dead --clients proxy --faults leader-unplugged`), and the early read in both:

| timeout | p99 to the last watcher | longest gap |
|---|---|---|
| 250 ms | 511, 401, 550 | 407, 415, 467 |
| 200 ms | 373, 401 | 412, 397 |

These are few. Two runs were cut short by the limit that we had set on their time, and one of them printed nothing. **The gap of 0.35 s is missed.**

## Is 200 ms too short?

We logged every silence of the leader that a follower saw, less the follower's own stalls. With the fleet there was none over 70 ms, nor in `bench heartbeats` at full speed on 32 cores.
With each node held to two cores, and all of them busy for 20 s, there were three: 86, 99 and 111 ms. A CPU quota stops a process for 100 ms, which with a heartbeat makes 140.
The cost is slack: a machine that stalls for between 160 and 210 ms may now lose the lead, which pauses writes for about as long again. No less is allowed, since a leader's permit must run out first.

One story failed by it. `replaceUnrecorded` waited 200 ms for the trials, and then lost the records of a takeover that was yet to begin. The takeover now came first, so the winner rightly served.
It waits for the timeout less a heartbeat, which is what that was. Of the 66 planted mistakes that a story catches in the takeover's files, one had been hidden by [582](582-the-stalls-that-a-takeover-reaches.md)'s longer wait, and has a second story.

## One put

With slow puts the gap is two puts, each seen by a read once the emulator has applied it, halfway. If the leader's own put has yet to land, the first bid loses to it, which adds up to a second. **The goal of 2.5 s is missed.**

To serve after one put, the notice would have to stand for the win. Take two worlds. In one the bid never landed, and the bidder and its voter died. In the other it landed, they confirmed a write and died, and the head was put back.
The bucket is the same in both. So the old leader either goes on in both, and loses that write, or stops in both, where today it goes on in the first. Stopping is safe, and no worse than if the bid had landed.
But every restart, recovery, restore and read-only node would have to carry such a notice, and a story of today's would have to go. We kept the two puts.

| also considered | gain | why not |
|---|---|---|
| A second bid beside the first, over the head that the leader was putting, whose ETag is guessed from its MD5 | a trip in one kill of six; up to a second with slow puts | Two puts would be in doubt at once, it doubles the racing puts of one name, and the guess fails under some encryption. Not built. |
| The notice goes with the trial, and the records are read beside the bid | 26 ms, by arithmetic | Every late heartbeat would leave notices, and a busy leader's announcements would wait 562 ms for them. Not built. |
| The voters hold their records still for longer while the winner lists them | 428 against 431 ms in the simulation | Built, and dropped. |
| A winner passes over the notice of a bidder that follows it, beside the rule that a quorum outvotes one | 2,690 against 2,625 ms with slow puts | Built, and dropped. |
| The same, in place of that rule | less code | The model passed it. But two winners that do not meet then both wait and both halt, where one serves today, and three stories failed. |
