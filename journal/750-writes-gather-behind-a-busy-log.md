# Writes gather behind a busy log

Decision: while a node syncs sixteen entries or more, a new write starts no step within 0.5 ms of the last. 2027-01-08. Stands.

## The problem

At 15,000 of the fleet's writes a second, most still get a step and packets of their own, and then wait for a sync that thirty share.
Holding their messages for 0.5 ms saved 5% of the CPU, and cost no latency that showed ([751](751-what-half-the-cpu-would-take.md#at-15000-a-second)). At 3,000 a second, holding does cost latency.

## Options

| option | why not |
|---|---|
| Hold the messages, as the prototype did | The steps remain, and the node has to tell which of the protocol's messages may wait. |
| Step once in 0.5 ms | Acknowledgements and commits wait too, which adds 1.7 ms. |
| **Leave new writes in the inbox** | |

The inbox keeps its order, and the replica sees only that some inputs came together, as they always could. Reads and renewals never wait.
The size of the log's write is the measure of load: it is about five entries at 3,000 a second.

## What it gains

[This patch](750-switches.patch) switches it by turns, as [751](751-what-half-the-cpu-would-take.md#the-method) does. There was one run at each rate, with five or six seconds for each row.

| the fleet | cores | p50 to the last watcher, ms | p99 |
|---|---|---|---|
| 15,000 a second, without | 10.23 (10.10 to 10.49) | 4.50 | 11 |
| with | 9.99 (9.52 to 10.18) | 4.77 | 82 |
| with 1 ms in place of 0.5 | 9.94 (9.65 to 9.96) | 5.29 | 32 |
| on sixteen processors, without | 10.51 (10.15 to 10.81) | 5.69 | 16 |
| with | 10.28 (10.04 to 10.47) | 5.86 | 39 |
| 3,000 a second, without | 4.00 (3.65 to 4.42) | 3.03 | 7.7 |
| gathering behind any write of the log, which is not kept | 3.63 (3.37 to 3.81) | 3.30 | 76 |

| heartbeats on 200,000 keys, in alternate runs of 6 s | without | with |
|---|---|---|
| most writes a second, in thousands | 179, 189, 170 | 186, 188, 181 |
| µs for each | 83, 79, 87 | 80, 79, 82 |
| at 100,000 a second, in one pair: µs for each | 123 | 110 |
| p50; p99; worst, ms | 5.0; 35; 107 | 5.6; 24; 81 |

We had expected more than the prototype's 5% at the fleet's load, and no cost. It is 2%, for 0.2 to 0.3 ms of the median. It stays for the heartbeats' sake.

**The fleet's high p99s are not explained.** Each is a stall of up to 0.15 s, which one row gets whole. Four of the five in these runs fell in the half of the time with gathering.
751's runs had ten such rows without it, and a tick ends any write's wait after 10 ms, so we take that for chance. No further run checked it.
