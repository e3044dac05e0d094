# The leader's collections: five tries, and no change

Decision: the collector, the processors, the polling and a snapshot's pace stay as they are, since no change to them showed a gain. 2027-01-10.

## The problem

At the target the leader allocates 16 KB for each write, or 500 MB a second, and has 3 to 4 GB live in 17,000,000 objects. So it collects every 6 to 7 s, and those seconds have the worst p99s ([1120](1120-the-whole-target-on-nine-machines.md)).
Of those bytes 21% are the requests' frames, 17% the packed parcels for the log, 18% the entries, and 10% values for light nodes. No one copy is most of it.

## Four switches, in one run

In [run 1](1231-the-last-run-at-full-size.md) each was on for half of twenty windows of 10 s, in a balanced order, at 30,000 writes a second with a snapshot and lists. The figures are geometric means of each second's, in ms.

| | median: off; on | p99: off; on |
|---|---|---|
| the voters have 5 processors of 8 | 54; 57 | 272; 255 |
| the light nodes have 6 | 54; 57 | 234; 296 |
| no loop polls | 58; 53 | 250; 278 |
| a snapshot's parts are 170 ms apart | 58; 53 | 273; 254 |

The windows' own p99s ran from 105 to 733, so none of these is a difference. **The guess that idle markers take the network's cores was wrong,** or is not the larger part.

## Memory that is ready beforehand

The worst collections were those in which the leader's resident memory grew. Their median p99 was 1,123 ms against 360 in run 1, and 1,090 against 818 in the older run.
On those machines a fresh huge page took 7 ms, so one thread gets 300 MB a second, which is less than the leader allocates. [Prefaulting](35-loading.md) begins only once the heap has grown, and then takes four cores while the collector has all eight.

[The patch](1232-memory-ready-before-a-collection.patch) keeps an eighth more than a heap of over 4 GiB ready, on one thread. We tried it on a loop that allocates 500 MB a second beside a growing heap, in six pairs of runs on one machine:

| ms that the loop stalled in 16 s | where pages were slow | where they were not |
|---|---|---|
| without | 434, 408, 1,725 | 163, 164, 143 |
| with | 135, 132, 517 | 179, 259, 175 |

In run 2, which had it, one leader's collections had a median p99 of 326 ms with growth and 224 without. The next leader's had 1,090 and 634.
So it helps the loop where the host is slow to find pages, and proved nothing for the writes. It also costs up to 1 GiB that the runtime can never release. It was left out.
Growth may be a sign and not the cause: a collection in which writes pile up ends with a larger heap.
