*[741](741-blocks-for-entries-and-states.md) brings the shared blocks back. [740](740-the-stall-was-the-emulators.md) explains the stall, and [742](742-the-tail-was-the-collectors.md) the tail.*

# A shorter step, and what still bounds small writes

Decision: the step stays whole. It publishes in batches, does not read back what it encodes, and takes its memory from a stock. No format changes. 2027-01-08. Stands.
The goals of 200,000 writes a second and of a p99 of 25 ms at 100,000 are **missed**, and the fleet's CPU is unchanged.

## The problem, and the roofline

The leader's serial step was always busy at 133,000 writes a second, so it took 7.5 µs. 200,000 allow 5. A compare-and-set in a flat, prefetched hash table takes 0.2.
By the profile, applying was 21% of the step, encoding 19%, deciding 18%, publishing 10%, prefetching 8% and sending 7%. Allocating, spread over those, was 13%.

The machine is a second limit. At today's 93 µs for the nodes and 46 for the generator, 200,000 a second would take 28 of its 32 processors, without the emulator.

## The whole

    go run ./bench heartbeats --duration 15s --warm-up 4s      # and with --rate 100000 --kill

These are all the runs that were made on a 32-core machine that ran nothing else, in two sittings, with today's generator. There was no time for three of each.
"Waited" is the seconds for which the processors waited for the host, over a turn of one or two runs.

| sitting | build | thousands a second | the nodes' µs a write | a node's GB | waited |
|---|---|---|---|---|---|
| 1 | before: 343b1197 | 131 | 108 | 6.5 | 24 |
| 1 | changes 1 to 4, with encodings cut from shared blocks | 181 | 83 | 7.6 | 1 |
| 1 | the same, with 16,384 writers | 174 | 83 | 7.8 | 1 |
| 2 | before | 135 | 107 | 6.7 | 2 |
| 2 | all changes, and the day's other work, which leaves garbage less room | 167 | 94 | 3.3 | 4 |
| 2 | the same, with `GOGC=400` | 165 | 90 | 7.8 | 16 |
| 2 | for ten minutes, compacting each minute, with `--restore-period 1m` for the disk's sake | 166 | 93 | 4.5 | 11 |

We do not know why the second sitting was slower than the first. The collector was our guess, but more room gained nothing. Giving up the shared blocks may be part of it.

| at 100,000 a second, in ms | p50 | p99 | the generator's lag, p99.9 | across a kill: gap; p99; worst |
|---|---|---|---|---|
| before | 7.0 | 69 | 26 | 307; 452; 1,348 |
| sitting 1 | 6.3 | 41 | 18 | 240; 256; 595 |
| with no snapshots | 5.7 | 45 | 27 | |
| with `GOMAXPROCS=16` | 5.9 | 31 | 15 | |
| sitting 2 | 5.7 | 48 | 26 | 238; 261; 773 |
| with `GOMAXPROCS=16` and `GOGC=400` | 6.3 | 53 | 30 | |

## What each change gains by itself

The times in µs are medians of deciding, encoding and applying on 600,000 keys, with the variants taking turns by batches of 256 in one process.
The shares of the leader's step are from single profiles on a busy machine. The seventh's second profile also had the patch that allocates on another core.

| | change | before | after |
|---|---|---|---|
| 1 | `entry.Next` fills in the entry as it encodes it | 2.46 µs | 2.26 |
| 2 | States, entries, encodings and versions are allocated sixteen in a row, so that their cache misses overlap (timed with the shared blocks) | 2.26 µs | 2.05 |
| 3 | Up to 256 entries are published under one lock, and wake the hub once | 3.1% | 3.7% |
| 4 | No parcel is sought for entries that are sent for the first time | 3.4% | no search |
| 5 | A hint whose set is full goes to the next, so the tree is seldom searched | 1.8% | 0.2% |
| 6 | The other branch of a transaction is prefetched | 2.7% | 1.4% |
| 7 | Receipts are prefetched, and calls are finished after each 256 entries | 6.2% | 4.5% |
| 8 | Allocations are sampled only with `--enable-pprof` | 1.4% | none |

The first four took 2.1 µs off the quiet machine's step, of which these figures explain about a third. The rest is probably the third change, which a busy machine cannot show:
with cores idle, each entry woke the hub's thread, which then took the history's lock from the step. It was not timed alone there.

## The seconds after a kill were the generator's

We had put a p99 of 4 s down to catching up. In fact the lean client dialled the dead node anew for every third call, one dial at a time for each connection.
It now waits 100 ms between dials, as gRPC's client does here. With only that changed, the old nodes have a p99 of 452 ms. Every attempt still counts in the latency.
The slowest writes still take over half a second. They are probably those to hot keys, which lose their compares to each other.

## Tried, and not kept

| | measured | why not |
|---|---|---|
| Encodings cut from blocks of 16 KB | see above | The simulation's seed 189 failed: the block was more than a tiny node's budget, and an entry kept its neighbours alive. Each encoding is now an object of its own. The stock's empty spares, under 400 KB, are in no budget, and the simulation does not count them. |
| [Allocating on another core](630-allocating-on-another-core.patch) | The allocator fell from 18% of the step to 7%, but the step only by 2 to 4%. | The step must then fetch the memory from that core. The nodes took 69 µs a write against 64. |
| [A smaller state](630-a-smaller-state.patch), with its cold third behind a pointer | 2.03, 2.12, 2.08 µs against 2.21, 2.22, 2.15 | It is 2% of the step, and one forgotten copy would change states that readers hold. The two patches crash together: one touches the fields that the other moves. |
| Values of up to 640 bytes in memory, by raising `SmallValueBytesMax` | 59.7, 56.3, 61.9 µs a write against 59.5, 63.4, 56.0, with 500,000 keys on eight busy cores | No gain shows, where [550](550-mid-sized-values-stay-on-the-disk.md) expected 9 µs. The copy also moves into each node's step. |
| A cache that does not compress, as a bound on compressing once | 4.4 cores against 4.1, at 10,000 of the fleet's writes a second | No gain in the one round that held the rate. The machine was too busy for the other two. |
| Publishing on a goroutine of its own | Not built. | The history's part is now 4% of the step. Indexing, matching and building answers were beside it already. |

## What is left

- **The step takes 6 µs,** and its profile is flat: applying 26%, encoding 14%, deciding 13%, prefetching 11%, publishing 8%. It waits for memory, and moving work to another core only moved the waits.
  The next design would make one state for each batch, and rebuild those between for the few answers that need them.
- **The p99 at 100,000 a second** is not set by snapshots, the collector's room or the number of processors. It follows the generator's own worst lag in nearly every run, so some of it may be pauses of the generator or of the machine. That is not proved.
- **The stall of [516](516-putting-the-quicker-parts-together.md) recurs, and is still not explained.** In the ten minutes, four stretches of 5 s had 55,000, 45,000, 98,000 and 101,000 writes a second, which is 2 to 4 s lost in each.
  They came 135 to 145 s apart, or about 23 million writes, so not with the compactions. No answer was wrong. A run at another rate would tell a timer from a count, and one with the emulator on another disk would test the disk.
- **The fleet gains nothing from a shorter step.** With a twentieth of its keys at 3,000 a second, on a busy machine, the nodes took 2.04, 1.93 and 1.88 cores, against 1.90, 1.88 and 2.02.
  Its batches have about three writes, and its cost is [packets and wake-ups](541-packets-and-wake-ups.md). No further design was tried for that.
