# Dealing a storm side by side gained nothing

Decision: a pass keeps one goroutine to queue its events, and a node at most four to unpack history. 2027-01-10. [The patch](1011-dealers.patch) has the design that lost.

## The problem

When every watcher resumes from an old revision, the last is current after about three times the floor, which is the time to push the same bytes with no store. The goal is 1.5 times, while a write's p99 at most doubles.
A pass spent two fifths of its time queueing events on one goroutine, and the rest waiting for four decoders, with cores idle. Since [1010](1010-the-order-apart-from-the-values.md) a revision also takes about three times as long to unpack.

## What was built

- **Four dealers** for a pass of 512 members or more. Each stream belongs to one. Each takes every plan in order, up to four plans ahead of the slowest, and gives a member one parcel for a whole plan.
  The pass waits for them before it changes its members. They passed all the tests of package `watch`, and its random ones under the race detector.
- **Half of the cores, up to twelve, as decoders,** and 32 MB decoded ahead in place of 12.

## What it came to

    go run ./bench storm --tasks 4 --history 8m --calm 4s --warm-up 1s --parts lone,storm --no-disk-check --dir /dev/shm --bucket-dir /dev/shm --cairn-flag=--snapshot-bytes=20000000000

These are two runs of each, on a quiet machine of 32 cores. The floor was 2.4 s.

| | caught up, s | a write's p99, ms: calm; in the storm | the nodes' cores | a pass waited for history, s | for clients |
|---|---|---|---|---|---|
| v0.4.0 | 8.1, 7.6 | 3.0; 9.1, 9.4 | 12 | 3.1 | 0.04 |
| the new chunks, dealers and decoders | 8.0, 8.5 | 3.7; 34, 26 | 15 | 2.9 to 4.2 | 0.5 to 1.1 |

On twelve shared cores, with three minutes of history, the dealers took 9.9 s twice, and the same build without them 8.7 and 9.3. v0.4.0 took 8.1 and 8.9, and once 21.4 when the host was busy.
Those runs are not a fair test of the chunks. The new history was just small enough to go through the disk cache, and the old was not.

Both changes were taken out. **So the goal is missed,** and a storm is at best as quick as it was.

## Why, as far as we know

In a profile of the nodes in mid-storm, unpacking was 32%, of which zstd was 25%. Writes to sockets were 15%, matching and encoding 13%, and the dealers 7%. That is a quarter of a core for all four of a node's dealers,
while their pass counted two thirds of its time as waiting for them. So they were waiting too, and not working.

We believe, but did not trace, that two earlier cures set the pace. [Bulk work gives way](47-giving-way.md) until Go has polled the network, which holds all of it for up to half of the time once every processor is busy.
And [the governor](03-the-slowest-writes.md) adds processors only after they have been busy for a while. More goroutines then only lengthen the queues that writes stand in.

The goal may also be out of reach on one machine. On twelve cores the floor took 22 core-seconds. The storm took 99, of which the benchmark's own clients took 28.

The next thing to try is to raise the number of processors as soon as a long pass begins, and only then to add decoders.
