# The stall was the emulator's

Decision: the emulator hands its large objects to the disk a piece at a time. 2027-01-08. Stands.

## The problem

At 166,000 heartbeats a second, [2 to 4 s were lost every 135 to 145 s](630-a-shorter-step.md#what-is-left), or 23 million writes. No timer or count in a node has that period.

The emulator shares the nodes' disk and syncs nothing. Linux leaves such pages in memory until they are a tenth of what is available, or have grown old, which on these machines takes ten minutes.
It then writes gigabytes at once, and the syncs of all three local logs wait behind them. A real bucket is on no node's disk, so this was a fault of the benchmark's setting.

## The evidence

We read `nr_dirty` in `/proc/vmstat` through alternating runs of about 4 million writes each, on a machine that ran nothing else.

| | growth of dirty memory, in bytes a write |
|---|---|
| before | 448, 436, 441 |
| with all but the newest 128 MiB handed to the disk | 55, 43, 42, which is mostly those 128 MiB |

The kernel's threshold was 12.5 GiB on the idle machine, and is about 10.5 once the nodes and the generator have their 17 GB. At 440 bytes a write that is reached after 25 million.
These runs were too short to stall, so they show the cause by its period.

The emulator now leaves 512 MiB to the kernel, so that the buckets of tests never reach the disk. `bench heartbeats` prints its slowest second.

## Not chosen

Syncing each put would add the disk's latency to the one that is emulated, and slow every test. `--bucket-dir` on another disk also avoids the stall, but few machines have two.
