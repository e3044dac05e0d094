# Four times the fleet on one machine

Decision: `bench fleet` measures it, the generator borrows its buffers and grows with its audience, and live delivery stays as it is. 2027-01-08. Stands.

## The problem

The goal is a p99 under 25 ms for ten minutes at four times the fleet. v0.2.0 had 164 ms. No command ran that through a list, compactions and snapshots.

## The workload had a square in it

The settings key changed once in 3,000 writes, and its watchers grew with the scale. So four times the fleet had sixteen times the broadcast deliveries, though the
benchmark's manual said once a second, and ten deliveries a write. It is now once a second at any scale above 1. **So the 164 ms is not comparable with today's figures.** We did not time today's build with the old rule.

## What gave way

All runs were on 32-core virtual machines that ran nothing else of ours. Each ran once.

1. **First touches of memory.** The host backs a page only when it is first used. In our first run that took 2.3 of the generator's 3.8 cores, and 2 of the nodes' 10.
   Each of the generator's 12,000 connections kept up to 560 KB of buffers, and its collector allows five times the live heap. They now borrow them.
   We also wrote to all of the machine's memory before the later runs, which takes 28 s, and is the state of any machine that has been up for a while. We did not time the two apart.
2. **The list.** That first run had not ended after five minutes, and we stopped it without figures. Most likely its list had lost its view, so that every changed key came from the bucket.
   A list that is still paging now keeps its view. In the next run 7.7 GB took 23 s, with a p99 of 20 ms meanwhile.
3. **Stalls of up to 0.2 s**, in 5 of that run's 55 seconds, took its p99 from about 20 ms to 38. Reads did not stall, so we suspect the disk, which the emulator shared with three nodes.
   The long run's bucket would not have fitted there anyway, so `--bucket-dir` puts it in memory.
4. **A broadcast took 40 ms** there. The generator had eight processors, of which four were busy, for about 120 ms of reads. It now has one more for each 1,500 connections beyond 3,000.

## The long run

At 44de3314 the ten minutes had a p99 of 12.7 ms, and by the minute 14.3, 13.2, 11.3, 11.4, 11.4, 11.5, 38.1, 13.3, 11.7 and 11.5. The generator's lag had a p99 of 1.6 ms.
The processors waited 148 s for the host, of 11,554 used. [A later page](1074-figures-of-earlier-builds.md#on-one-machine) has the rest.

**The stall came back, with the bucket in memory.** So the emulator's disk was a wrong guess, or not the whole cause. In both runs it came within 10 s of a compaction, and reads did not stall. We did not find why.

Ten times the writes held for 20 s at 20.2 ms. Ten times the watchers had not ended after 90 s, where 50 should do, and we kept no log of how far it got.
It has 30,000 connections from one address, and about 180,000 deliveries a second. Ten times the keys was not run.

## What a delivery costs

We had expected live delivery to be most of the nodes' CPU. It is a fifth at the fleet's size, and under a third at four times that. These are thousandths of a core, for three nodes, from `perf`:

| | the fleet, on a busy machine | four times that |
|---|---|---|
| matching, encoding and queueing events | 96 | 441 |
| framing them | 101 | 526 |
| the kernel's writes to watchers | 340 | 1,667 |
| Go's scheduler | 515 | 1,260 |
| peers' readers, with their steps | 495 | 1,136 |
| clients' readers, with their steps | 322 | 1,128 |
| the local log | 460 | 631 |
| first touches of the heap | 482 | little |
| all | 3,227 | 8,865 |

A delivery is one packet on a connection of its own, and the kernel takes 11 to 14 µs for both ends of it. That is the floor, and ours add 7 or 8. With no cost of ours at all,
the fleet's nodes would save 0.2 cores. So delivery can't take them from 4.2 to 3.0, and we left it alone.

## Opening a watch

It is slower than etcd's by a round trip to the leader, which [a promise needs](561-the-hub-at-200000-events-a-second.md#creating-watches). With many callers, writes to the socket were the largest other cost.
So we let the answers of a connection's streams [share a write](645-flushing-together.patch), by yielding before the flush. It gained nothing that shows, and was dropped.

| times etcd's speed: alone; with 96 callers | without | with |
|---|---|---|
| opening a watch | 0.60; 0.90 | 0.68; 0.93 |
| creating and canceling one | 0.79; 0.91 | 0.67; 0.89 |

    go run ./bench calls --ways direct --calls watch-open,watch-create-cancel --rounds 5 --duration 150ms
