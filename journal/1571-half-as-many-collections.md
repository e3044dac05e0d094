# Half as many collections

Decision: a busy node's garbage may be twice its live heap, and the log keeps no packed copy that no stream shares. The number of processors stays. 2027-01-10.

## The problem

At 30,000 writes a second the leader has 3 GB live and allocates 410 MB a second, so it collects every 6 s. Other nodes do so every 10 s, and a write meets three nodes.
On quiet hosts, a second with a collection of the leader's has a p99 of 40 to 190 ms, against 25 to 35 ([1570](1570-ten-times-through-a-stall.md)).

An execution trace of two collections shows 155 and 226 ms of marking, on five cores. Assists hardly occur, and the world stops for under 0.6 ms.
But no processor is idle meanwhile, and each of a write's hand-overs between goroutines waits up to 4 to 6 ms, against 1.

## Fewer processors make it worse

[1232](1232-memory-ready-before-a-collection.md) could not tell on noisy hosts. We guessed again that four markers would leave the kernel its cores. One run on nine quiet machines switched `GOMAXPROCS` between 8 and 4 in windows of 12 s, in a balanced order, for 288 s.

| | median, ms | 90% | writes over 82 ms |
|---|---|---|---|
| voters have 8 | 15.7 | 45 | 4.6% |
| voters have 4 | 19.6 | 97 | 11.9% |
| light nodes have 8 | 17.4 | 59 | 6.9% |
| light nodes have 4 | 17.0 | 75 | 9.2% |

With four, a collection took up to 2 s, and assists began. **The guess was wrong.**

## What is left is to collect less often

| change | the leader |
|---|---|
| The log took each run of entries in its packed form, which is kept for the streams. Between zones the streams have another form, so that copy was garbage at once. The log now packs such a run in its own buffer. | It was 940 MB of the 5,100 that it allocated in 12 s. |
| Garbage may be twice the live heap, if the node would fill that in 30 s. A quarter of the memory is still the most. | It has 5 GiB of room, where it had 3. |

The price is up to one more live heap of memory, while the node is that busy. At the fleet's rate a node allocates too little for that.

Not tried: decoding forwarded requests in place, which is 14% of the leader's allocation, and versions that the collector need not mark, which are 73% of its objects.
