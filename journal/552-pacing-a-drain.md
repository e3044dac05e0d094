# A drain keeps an even pace, and a block lasts through an outage

Decision: unless somebody waits for the bucket, spilled chunks go up eight times as fast as they were written, or at 32 MiB a second if that is more.
A leader takes a new block of revisions when 4.5 × 10^9 are left. 2027-01-08.

## The drain

After an outage the p99 went from 12 to 46 ms ([510](510-the-redesign-at-full-size.md)). The window let dozens of chunks be read, checksummed and sent at once, again and again.
A cap on the uploads in flight would never finish with slow puts, and a cap in bytes would never finish under heavy writes. The chunks' own stamps say how fast the writes came, so the pace follows those.
If new writes outrun it, the backlog passes half of its limit, and the leader stops pacing.

    go run ./bench outage --scale 0.1 --rate 3000 --calm 5s --duration 50s --stock-client=false

Alternating runs, with the emulator on the nodes' disk, on a shared machine whose load average was 37 to 87. So they show the direction, and not the size.

| | p99 to the last watcher, ms: before the outage | in its last 10 s | draining | drained in, s |
|---|---|---|---|---|
| unpaced | 4.6, 8.6, 25 | 29, 20, 63 | 89, 101, 52 | 5.3, 5.8, 3.5 |
| paced | 23, 19, 17 | 17, 1,486, 11 | 7.7, 1,402, 21 | 8.5, 5.0, 8.3 |

In the second paced run the machine was at its worst, and writes had stalled before the drain began. The price is time: six hours of backlog take about 50 minutes,
where the fast link of 510 would have taken 20. For that long the writes are on the nodes' disks alone.

## Revisions

Taking a block needs the bucket, and 10^9 revisions were 83 minutes at 200,000 writes a second. The reserve now lasts six and a quarter hours at that rate.
A restore's first block is 10^10, so one that is in use moves on after 21 days at 3,000 a second, where it was 35. Larger first blocks would have used up the 14 digits sooner.

## What else must keep up with 200,000 a second

This is arithmetic from a cluster that ran at 50,000 to 120,000. It has not been run at that rate.

| | at 200,000 a second | its limit |
|---|---|---|
| bytes to the bucket | 440 a write: 88 MB a second, 53 GB in ten minutes | the link |
| the backlog | 1.6 KB a write: 320 MB a second, for 0.5 to 1.6 s | `--backlog-bytes`, 1.5 GiB on a node of 12 GiB or more |
| chunks | 13 a second, with about 110 MB of records in flight | 48 not yet named; 256 MiB |
| deleting | 13 objects a second | 128 in each step of the maintainer |
| the index | about 4 bytes a revision: 480 MB for ten minutes without a compaction | a 32nd of the memory, beyond which the oldest are left to the bucket |
| recent records | 1.7 s | 512 MiB. A watcher or follower that is further behind reads from the bucket |
| the spill | one chunk at a time, each 27 ms of writes | its packing and syncs take about as long, so it may not keep up |

No limit was raised. More recent records would triple a fleet's heap, unless their limit followed the rate.

Two runs of `bench heartbeats --watchers all --compact-every 20s` on the shared machine:

- 200 s at 82,000 a second, with a restore period of 10 s so that the disk would last. The bucket stayed 0.5 to 1.6 s behind, and the leader's memory between 5.7 and 7.9 GB.
  Writes nearly stopped once, for about 5 s, with an empty backlog. The nodes' logs were not kept, and the cause is not known.
- 60 s at 104,000 a second, with default flags and 22 s without the bucket. The rate held, and 2.5 million revisions drained in 10 s.
