*From a branch that never landed. Not ported.*

# Should replay follow the writes?

Decision: replay is not throttled by the writes' latency: we built that, and it lost at full size. 2027-01-05. Stands.

## The problem

A pass went as fast as its slowest part, so it always [filled something](255-what-slows-writes-in-a-storm.md), and writes queued there too. Yielding
cannot help when the cores are taken by stock clients. On separate machines the full thing may be the node's link, which no yield reaches either.

The aims were a p99 of three times calm, and catching up within twice the floor. **On one shared machine they conflict.** The floor uses every core, and the
replaying clients alone need about as much CPU as all of it. We tried putting the writes first, because they are the main job.

## The options

Each row is one run at a quarter of the size, on 8 shared cores, with 15 minutes of history. Calm p99 was 3 to 7 ms, and the machines differed.
The first four options are in "watch: try a fixed rate, late wake-ups and longer rounds as brakes on replay".

| | p99, ms | caught up, s |
|---|---|---|
| as it was, three runs | 17 to 29 | 13 to 16 |
| a fixed 35,000 revisions a second; 20,000 | 12.8; 11.4 | 24; 39 |
| slowing until 5% of the pass's own sleeps end 1 ms late; 2%, with longer rounds | 21; 13 | 21; 29 |
| a stream's turn comes every 256 ms in place of 64, two runs; 512; 1,024 | 16, 36; 35; 22 | 11, 15; 14; 13 |
| **slowing until the median write takes 1.5 times as long as usual** | 12.4 | 13 |
| the same with 1.3; with 1.8 | 12.5; 11.1 | 23; 13 |

A fixed rate is wrong on every other machine. Late wake-ups see only the cores, and 1% of them were late even at the lowest rate. The writes' own latency
sees every cause, and in the runs with a fixed rate a median of 1.5 times calm went with a p99 of under three times. The idea is LEDBAT's, which does it for bulk transfers.

Writes can be slow for other reasons, so we bounded the harm. A pass could always make 25,000 revisions a second, and four for each new one.

## What it costs

With an hour of history, in six pairs, p99 fell from 17 to 35 ms to 8 to 13 in five. The sixth
had a noisy host, and was worse. **Catching up took 1.2 to 3.2 times as long**, since passes were often at their least speed. With 40,000 as the least, p99 was 11 to 19 ms
on the four quiet machines, and three of them missed the aim.

## Why it went

| full size, 16 cores, 35 minutes of history, one run each | p99, ms | calm, ms | caught up, s | cores of the nodes; of the clients |
|---|---|---|---|---|
| as it was | 21.0 | 4.5 | 79 | 8.1; 4.6 |
| throttled, at 25,000 at least | 23.9 | 5.6 | 242 | 6.3; 4.5 |

The rest of the machine was much busier in the second run, so some gain may be hidden. But **our guess that the CPU follows a pass's speed was wrong.** At a third of
the speed the clients took as much. We believe that the turns are why: 3,000 streams are each written to every 64 ms, however little they have. So the throttle met
neither aim, and cost most where it mattered. "watch: remove the throttle, which tripled catching up at full size" takes it out.

Next we would make a slower pass cheaper, with longer rounds for the streams of long passes alone, and only then try the throttle again.

## What did not work

Two nodes see the same delay, and one often takes most of the speed while the other stays at its least until the first is done. We let a slower pass slow the
writes more, from 1.3 to 2.2 times, which should have evened that out. It did not visibly. Longer rounds while the outboxes have room lowered the median by 4 to 33% in
three pairs, but would delay the watchers of a dead leader by a quarter of a second whenever anyone else replays. Both are in the parent of
"history: download into the heap, since the mapped slabs no longer show".

## What is not known

No storm has run with nodes and clients on separate machines, since our links were too slow.
