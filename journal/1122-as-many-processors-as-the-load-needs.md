# As many processors as the load needs

Decision: a busy node gets the processors that its load needs and about five more. Only one that fills them all gets twice as many. 2027-01-10.

The governor doubled `GOMAXPROCS` from 8 to 16 at 3.5 busy cores, and halved it only below 2.7. [1070](1070-why-the-target-collapsed.md) suspected that of the collapse on one machine, where `GOMAXPROCS=10` held the target. A node that uses six cores now gets twelve.

These are alternate runs of 15 s at 30,000 writes a second, on a machine of 32 cores that ran nothing else, with the files in memory and no `GOMAXPROCS`.

| | median, ms | p99, ms | core-seconds that the host withheld |
|---|---|---|---|
| doubling | 938, 26, 59 | 8,835, 72, 284 | 9.1, 0.9, 2.8 |
| fitting | 36, 24, 54 | 177, 86, 209 | 1.9, 0.8, 1.3 |

**That proves no gain.** The p99 follows what the host withheld more closely than it follows the build. The defaults now held the rate in five runs of six, with either governor, so the mending of the retries did more.
The change stays because it was no worse, and a collection on fewer processors takes less from the neighbours.
In one storm of each, on 16 cores, the last watcher was current after 6.6 s with it and 12.6 without. But the floors were 1.3 and 2.4 s, so that is no difference.

    go run ./bench target --duration 15s --list-after 0 --compact-every 6s --stored-gb 2 --warm-up 3s --bucket-dir /dev/shm --dir /dev/shm

## The collector

With 6,000,000 keys a node marks for 0.2 to 0.5 s, about 1.2 core-seconds, every 6 to 12 s. On nine machines the p99 of those seconds was often five times the rest, so we blamed assists. An execution trace of a follower, at 10,000 writes a second, says otherwise:

| | between collections | during them |
|---|---|---|
| a goroutine's wait for a processor: median; p99, ms | 0.02; 1.7 | 0.01; 4.3 |
| the longest 1% of the gaps between polls of the network, ms | 1.7 | 1.9 |

Assists were 2 to 6% of the marking. So inside the node a collection costs a few milliseconds. The rest is probably the generator and the network's tunnel, which lose their cores to idle markers. Go has no setting against those.
More room for garbage would not take collections below 1% of the writes: that needs about 30 GB. Nothing was changed.
