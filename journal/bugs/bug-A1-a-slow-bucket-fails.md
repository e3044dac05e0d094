# A1: writes stopped when a slow bucket failed altogether

**Found by** an independent test with real nodes. v0.5.0 has it too.

**How it showed.** Puts took 2 s, and then the bucket failed. With a backlog of 16 MiB and 160 puts of 40 KB a second, all writes stopped for 7.5 to 9.2 s, until the lease lapsed.

**Cause.** A failure counts as an outage only after a second and twice the last upload's time, which was 5 to 7 s. Two things filled the backlog.
Chunks are excused while they are on their way, but those whose uploads failed were cut anew, and counted again. And what was spilled before the bucket was late was not excused even once it had failed.

**It is open,** as known issue 122. `TestNoWriteWaitsWhenASlowBucketFails` in `test/sim` shows it.

**Tried.** [A patch](bug-A1-a-slow-bucket-fails.patch) helps in part. It was landed and taken out again, since it came too late for the protocol's full tests. While a slow bucket is late, what has been on its way stays excused. Once it counts as failed, the whole spill is.

| the simulation: seconds for which writes waited, by seed | before | with the first change | with both |
|---|---|---|---|
| the backlog holds 3 s of writes | 3.5 | under 1, twice | 0, 0.3 |
| twice that load | not run | 10.4, 5.6 | 6.1, 5.6 |

The script that found it passed with the patch, in one run. It fails at a gap of 4 s.

The stories of spills and slow buckets passed with it, and so did the short run of two kinds of seed. Its cost: if a narrow link passes for a slow bucket and then stalls, its backlog is excused.

**A whole cure** might be to excuse, for the time being, whatever has been spilled since a chunk last landed, and to count it again when the next does. That has not been tried.
