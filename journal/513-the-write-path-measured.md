# 513: The write path, measured whole

Every run was on a 32-core virtual machine that ran nothing else of ours, with default flags and today's generator. No answer was wrong. **Every goal below is missed.**
"Waited" is the seconds for which the processors waited for the host, over a turn of one or two runs. [The manual](../docs/performance.md) has the commands.

## Heartbeats, as fast as they go

A million keys, 20 s. The rows of one sitting alternated.

| sitting | build | thousands a second | the nodes' µs a write | waited |
|---|---|---|---|---|
| 1 | v0.2.0 | 52, 57, 56 | 312, 296, 299 | 4, 3, 1 |
| 1 | 916f87b5 | 127 | 109 | 2 |
| 1 | with 16,384 writers, and profiled | 129 | 106 | 5 |
| 1 | with as many, and 20 processors for the generator | 121 | 102 | 6 |
| 1 | with as many, and no huge pages | 110 | 119 | 6 |
| 2 | efacf889: half of [523](523-what-bounds-the-rate.md), and counters | 143 | 101 | 11 |
| 3 | v0.2.0 | 41, 56, 54 | 374, 294, 308 | 29, 6, 7 |
| 3 | 806949fa | 109, 136, 148 | 122, 100, 96 | 156, 32, 2 |

The generator is not the limit: it used 7 to 8 of its 12 processors. The leader's step is: it was 98 to 100% busy, while the three nodes used 14 cores.
Huge pages stay, on the strength of one pair here and one below.

## Heartbeats at 100,000 a second

| build | p50, ms | p99 | the generator's lag, p99 | across a kill: gap; p99; worst | waited |
|---|---|---|---|---|---|
| 916f87b5 | 7.2 | 40 | 1.6 | 401; 1,943; 7,299 | 2 |
| without huge pages | 11.5 | 531 | 167 | | 5 |
| efacf889, compacting every 10 s | 6.3 | 64 | 1.8 | | 3 |
| 806949fa | 17.4 | 190 | 18 | 308; 4,373; 9,017 | 156 |

The leader's step is 91% busy at this rate, so a stall of 10 to 30 ms takes several times as long to work off. Most of the steps' long stalls fell in a collection.

## The fleet

5386884b alternated with v0.2.0. The turns waited 3, 11 and 22 s, and v0.2.0's 3, 33 and 7.

| | v0.2.0 | 5386884b |
|---|---|---|
| p50, ms | 3.5, 3.7, 3.6 | 2.8, 3.1, 3.4 |
| p99 | 12.6, 14.1, 11.6 | 7.7, 9.1, 11.5 |
| p99.9 | 80, 36, 66 | 22, 38, 47 |
| cores | 5.66, 5.97, 5.99 | 4.05, 4.18, 4.33 |
| a node's peak memory, GB | 2.5, 2.5, 2.7 | 6.1, 5.3, 5.2 |
| at 15,000 a second: cores | 14.2, 14.0, 14.4 | 10.4, 11.2, 10.9 |
| p99, ms | 144, 44, 41 | 13, 25, 23 |

The memory is the price of [the collector's room](522-the-collector-at-a-high-rate.md).

## The roofline

The floors are estimates from measured primitives: 0.2 µs for a compare-and-set in a flat hash table, 8 to 9 for a write to a loopback socket, 18 if it wakes a reader, and 26 to 30 for a synced write of 8 KB.

| µs of three nodes, for each write | floor | of which | v0.2.0 | today |
|---|---|---|---|---|
| a heartbeat | 9 | calls 3, store 1, wire and disk 2, bucket 2, watch 1 | 308 | 100 |
| the fleet's, at 3,000 a second | 290 | ten deliveries 80, six waking packets 110, syncs 35, work 60 | 1,990 | 1,390 |
| the fleet's, at 15,000 | 110 | deliveries 40, codecs 30, wire and disk 20, calls 10, step 10 | 950 | 730 |

The floors were drawn up for lighter loads, on another processor: one watcher and values of 200 bytes, and a fifth of the fleet's keys and watchers. There v0.2.0 took 144, 1,320 and 465 µs.

What separates us from them:

- **Heartbeats.** The step takes 6.7 µs at best, and 200,000 a second allow 5. It is mostly cache misses, and 1.4 KB of fresh memory for each write ([520](520-updates-off-the-tree.md), [523](523-what-bounds-the-rate.md)).
  Beside the three steps, values, the index and chunks take 19 µs ([550](550-mid-sized-values-stay-on-the-disk.md)), and calls 7 ([530](530-calls-without-goroutines.md)). Nearly half of the 100 is not accounted for by those pages.
- **The fleet's CPU** is packets, and the threads that they wake. Each way that was tried to save one makes a write wait ([541](541-packets-and-wake-ups.md), [560](560-the-packets-of-a-delivery.md)).
- **The fleet's p99** is set by the writes that are due during a broadcast or go round twice, and by the log's two syncs, which [stay](610-why-two-syncs-stay.md).

## Not run

Ten minutes with compactions; etcd in these sittings; `bench calls` as a whole; a drain. The deaths are those of [510](510-the-redesign-at-full-size.md) and [571](571-moving-before-the-takeover.md).
