# Why the target collapsed

Finding: the machine ran out of processors, and retries on hot keys then kept it that way. A stall of the disk is enough to start that. 2027-01-10.

## Telling the suspects apart

Loading now puts 64 keys in a transaction, which takes 23 s in place of 130. `--timeline` logs each second, with a probe that syncs one block.
These are single runs of 20 s at full size on a quiet machine, before values were packed. They have no list, and the host withheld 0 to 5 cores.

| writes a second | files in memory: p50, p99, ms | on the one disk | p99 after the kill, s | cores of the nodes, generator |
|---|---|---|---|---|
| 15,000 | 4, 19 | 9, 38 | 2.2, 1.8 | 12, 5.6 |
| 22,000 | 12, 41 | 25, 498 | 2.8, 2.5 | 16, 6.8 |
| 30,000 | 28, 148 | collapsed | 3.6 | 18, 8.3 |

- **Processors.** At the full rate 26 of 32 are busy. The profile is flat, but for the fan-out, which is a quarter of the nodes' time and half of the generator's.
- **The disk.** After some gigabytes the probe's syncs take 100 to 870 ms for seconds on end, while the processes are half idle. All three logs share that disk.
- **Retries** turn either into a collapse: [1073](1073-a-line-for-a-contested-key.md).
- **The kill** was a separate fault, since writes resumed in 0.3 s: [1071](1071-watchers-at-the-target.md).
- **The list** is not needed for a collapse. It did make a slow run endless, since the measurement waits for its 12,000 pages.

## What each step gave, at 30,000 a second in memory

Each row is one run, but for the last. Other work landed between them, so no gain is one change's alone.

| build | p50, p99, ms | after the kill |
|---|---|---|
| before | 28, 148 | 3,584 |
| values packed once, the crowd's join, and the line | 3,850, 4,855 | 11,536 |
| senders unpack; the fair queue | 901, 7,041 | 6,296 |
| the same, with `GOMAXPROCS=12` | 25, 259 | 2,506 |
| a cheaper chunk, with `GOMAXPROCS=10` | 26, 272 | 1,238 |
| the queue's window opened for callers that are alike; three runs | 16, 97; 15, 121; 15, 89 | 378; 355; 481 |

Three last runs left `GOMAXPROCS` alone. The host withheld 79, 305 and 367 core-seconds, against 12 to 48 in the three above, so they do not show which of the two mattered.
In memory, 24,600 a second were confirmed with a p99 of 10 s. On the disk it was 27,100 with 3.7 s, and 29,800 with 0.41 s. All were cut off at 78 s, before their audits. **So a machine that is this full can still collapse.**

## What binds next

- Every three or four seconds the p99 rises severalfold while one node takes two more cores. That looks like its collector, and has not been proved.
- The governor doubles `GOMAXPROCS` from 8 to 16 at 3.5 busy cores. Idle collectors then probably take the neighbours' cores. It was not changed, on the evidence of one pair of runs.
- Small writes are 14% slower than in v0.4.0. The checkpoint's keeper is 6% of the nodes' time: a quarter compresses summaries, a fifth looks values up again, and a fifth writes bases. None of that was won back.

**Only more machines can answer** whether the p99 is 25 ms once each node has its own processors and disk, and the generator is elsewhere. They must be quiet ones.
No run here lasted ten minutes or cut off a zone, and none was long enough for the cache's cleaning to settle.
