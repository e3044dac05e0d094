# One loop for the sockets, the log and the fan-out

Decision: on Linux, the readers of busy sockets and the log are coroutines of one goroutine with its own epoll set. It polls while it is busy and the machine has cores to spare. 2027-01-10. Stands.
It replaces the first half of [751's](751-what-half-the-cpu-would-take.md) decision.

## The problem

The goals were half of v0.4.0's median and p99 at the fleet's load, and 0.6 of its CPU. A write passed between goroutines about eight times.
On these virtual machines each of those wakes a thread or two, and takes over 100 µs, which is as long as three hops over loopback.

## The design

| question | choice | why not the other |
|---|---|---|
| State machines, or coroutines? | `iter.Pull`. A reader keeps its blocking code, TLS included, and other systems run that as a goroutine. | Two readers for each protocol. |
| Whose descriptor? | A copy. The original is closed, which takes it from Go's poller. | A socket in both sets wakes one of Go's threads for each packet. |
| Which sockets? | Inbound streams of peers, and a client's connection after its first prompt call. Not a proxy's. | Thousands of watchers' connections, handshakes and strangers would be in the writers' way. |
| How does it sleep? | First in `epoll_pwait` for 2 ms, without telling Go. Then in Go's poller, through a second set that is armed only meanwhile. | A plain blocking call keeps the processor until Go's monitor takes it, which on a crowded node strands what the loop has woken. |
| The log? | `io_submit` with `RWF_DSYNC`, and an eventfd. | Containers mostly forbid io_uring. A thread of its own costs 0.5 cores: see below. |
| The hub? | Whoever publishes takes its turn, after the step, if there are at most 64 matches. | As a coroutine, a broadcast would hold up replication. |
| What if a reader blocks? | A timer takes the loop over within 10 ms. Known waits step aside first. | 751 gave the idea up for this. |

## What each part gains

A quiet 32-core virtual machine, with three nodes on one disk and the bucket in memory. Each row is three runs, and shows the median and the range. Every answer was checked.
*Machine* is all of its busy cores, since asynchronous writes move work to the kernel's threads. The generator and the emulator are about 1.4 of those.

    go run ./bench fleet --tasks 2 --duration 5s --warm-up 1s --list-after 0 --no-disk-check --bucket-dir /dev/shm

| | p50, ms | p99 | nodes' cores | machine |
|---|---|---|---|---|
| v0.4.0 | 3.03 (2.92 to 3.09) | 7.3 (7.1 to 10.4) | 3.68 (3.63 to 4.11) | 5.29 |
| sockets and hub; the log has its thread; sleeping | 3.13 (3.00 to 3.28) | 8.6 (7.4 to 8.8) | 3.31 (3.15 to 3.33) | 4.77 |
| the same, polling | 2.72 (2.48 to 2.72) | 7.1 (6.8 to 7.4) | 4.28 (4.22 to 4.31) | 5.76 |
| the log on the loop too; sleeping; a step for each socket | 3.77 (3.43 to 3.88) | 9.2 (9.0 to 10.1) | 2.67 (2.55 to 2.74) | 4.13 |
| and one step for each round | 3.54 (3.35 to 3.62) | 9.0 (9.0 to 12.1) | 2.62 (2.51 to 3.18) | 4.10 |
| the same, polling for 0.15 ms | 2.90 (2.77 to 2.99) | 8.8 (7.8 to 9.5) | 2.90 (2.84 to 2.91) | 4.32 |
| **the same, polling for 2 ms** | 2.33 (2.22 to 2.47) | 7.8 (7.4 to 8.4) | 3.13 (3.10 to 3.23) | 4.51 |
| sleeping, with `--cores 6` | 2.23 (2.17 to 2.42) | 7.3 (6.2 to 8.4) | 2.55 (2.49 to 2.65) | 3.80 |

The last five rows are from a second sitting.

- **No length of polling has both gains.** It trades one for the other, almost linearly. Only long polling beats v0.4.0 on both, so that is the default where it is safe.
- **A sleeping loop is slower than goroutines, if the nodes share cores.** We had expected it to be quicker. With cores of their own it takes 1.3 ms less, so we think that Linux wakes one node's loop on the core of another's, which then runs on.
  We did not trace that. A process can do little about it, and separate machines do not have it.
- **We expected the log's own thread to be as cheap,** since the kernel's worker sleeps as often as that did. The whole machine saves 0.6 cores all the same, perhaps because all steps then run in one cache.
- **Nothing moved the p99.** It is the broadcasts, which the generator reads, and the disk's stalls. [1131](1131-two-syncs-again.md) is about the log.
- An idle loop that ran its readers itself switched threads a quarter more often than none, for its timer. So after a long sleep it hands the first reader over, which halves that.

## At higher rates

One build, with the loop and the delivery in place switched off and on. The machine and the command are as above, with `--rate`. The last row is `bench heartbeats --keys 100000 --duration 4s`.

| three runs each | without | with |
|---|---|---|
| 7,000 a second: cores | 6.12, 6.18, 7.15 | **4.70, 4.83, 4.86** |
| p50; p99, ms | 3.49 to 3.85; 9.2 to 11.3 | 3.60 to 4.04; 10.3 to 11.0 |
| 18,000 a second: cores | 11.04, 11.31, 12.49 | **9.55, 9.57, 9.72** |
| p50; p99, ms | 4.89 to 6.11; 11.4, 11.7, 46.7 | 5.36 to 6.10; 14.1, 16.4, 16.5 |
| most small writes a second, in thousands | 196, 228, 232 | 220, 220, 230 |

So the loop is no ceiling. It saves a fifth and a seventh of the CPU, and there it **costs** about a tenth of the median, and at 18,000 about 4 ms of the p99.
We take that, because CPU is what the target lacks. A lower bound for standing aside would trade it back, and was not tried.

With one core for each node and 2,500 writes a second, on a busy host, the median was 3.7 to 6.0 ms, against 18 to 62 without the loop. The p99 was 74 to 149, against 80 to 156.

## Against the goals

This is the whole build of that morning, with the other changes since v0.4.0, and `--duration 8s`. Each cell has three runs. The goals were 0.5, 0.5 and 0.6, and **all are missed**.

| | v0.4.0 | now | ratio of the medians | the server with no store |
|---|---|---|---|---|
| p50, ms | 2.83, 2.98, 3.00 | 2.10, 2.32, 2.36 | 0.78 | 0.74 to 0.76 |
| p99 | 7.4, 7.8, 9.8 | 6.7, 7.1, 7.4 | 0.91 | 10.6 to 13.8 |
| p99 between broadcasts | 6.1, 6.4, 8.4 | 5.5, 5.8, 6.0 | 0.92 | 2.4 to 2.8 |
| cores | 3.63, 3.66, 3.88 | 3.09, 3.11, 3.17 | 0.85 | |
| with `--cores 8`: p50 | 2.48, 2.59, 2.67 | 1.71, 1.86, 1.86 | 0.72 | |
| p99 | 7.3, 7.5, 7.8 | 6.3, 6.6, 7.6 | 0.88 | |
| cores | 3.31, 3.34, 3.36 | 3.44 in each | 1.03 | |

The gain in the p99 is about the size of the spread. With cores of their own the loops really do poll for all of the time, so there the CPU is no lower. `GOMAXPROCS=7` would have them sleep.
A later sitting, of 3968fed8 against v0.4.0, had a **worse p99**: 8.4 ms (7.3 to 8.6) against 7.5 (6.4 to 10.6), and in three zones 9.5 (9.3 to 9.9) against 8.4 (7.5 to 9.0).
Its medians were 2.5 against 3.0, and 3.1 against 3.3. So no gain in the p99 is shown.
The generator still reads the broadcasts in the writers' process, and the logs still share a disk. The benchmark now only reports around those.

## What the p99 pays for

A third sitting, of a70561a1, was worse again: 9.7 ms against 7.6, and in zones 10.7 against 8.6. So the loop and the delivery in place were switched off one at a time, in that build.
Each cell has four runs in turn, on a quiet machine, of `bench fleet --tasks 2 --duration 10s --warm-up 2s --list-after 0 --compact-every 0 --zones x,y,z`.

| | p50, ms | p99 | cores |
|---|---|---|---|
| v0.4.0 | 3.17 to 3.35 | 8.0 to 9.4 | 3.95 to 4.34 |
| both, as built | 3.23 to 3.58 | **9.5 to 10.8** | 3.76 to 3.88 |
| only the loop | **2.70 to 2.88** | 8.1 to 9.1 | 4.34 to 4.43 |
| only the delivery in place | 3.36 to 3.65 | 8.7 to 9.6 | 3.87 to 4.04 |
| neither | 3.28 to 3.73 | 8.0 to 9.0, and 12.5 | 4.06 to 4.35 |

**Delivering on the loop costs 1.2 ms of the p99 and 0.4 of the median, and saves 0.6 cores.** Its writes to the watchers' sockets probably hold up replication. So 33d5ae9f took it out, and was timed six times against v0.4.0. The host disturbed five of those pairs.

| 33d5ae9f; v0.4.0 | p50, ms | p99 | cores |
|---|---|---|---|
| the quiet pair, without zones | 2.46; 2.61 | 8.1; 6.9 | **4.00**; 3.42 |
| the same in zones | 2.68; 2.98 | 7.8; 7.6 | **4.32**; 3.82 |
| the other five, without zones | 2.7 to 12.7; 3.0 to 9.3 | 9.4 to 64; 8.4 to 32 | 3.7 to 4.2; 3.5 to 4.3 |

Without zones that cost 0.9 cores, and showed no gain in the median or the p99. So the delivery in place is back. The trade is not settled.

## Checked

Real processes took about 800,000 puts, compare-and-sets, deletions and reads of old revisions, through kills, pauses, wiped disks and restarts of all three. Every answer and five watches agreed with the history, also in a build with the race detector.
That check was by the loop's author, as was `test/power-cuts three teeth`, which passed with ten cuts. Another developer tried TLS, clients that never read, 2,000 connections, and frozen and full disks, and found nothing.
A real CPU limit was not tried. The merge had one bug, which a load found: delivery in place met a light node's record that lacked its value, and panicked.
