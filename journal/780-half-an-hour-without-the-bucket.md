# Half an hour without the bucket

## The question

At the fleet's full load, do writes go on through 30 minutes without the bucket, and through the drain, with no failed call, a p99 within twice the calm, and bounded memory?

The run on 32 cores [stopped at six minutes](../docs/performance.md#without-the-bucket). Thirty need about 17 GB on each of three nodes' disks and 20 GB in the bucket, which that machine cannot spare.
A borrowed machine has 32 GB of disk whatever its size. So the fewest are five: three nodes, the emulator and the generator.
