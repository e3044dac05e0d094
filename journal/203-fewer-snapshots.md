# Fewer snapshots

A snapshot was due when the chunks since the last weighed as much as it, or numbered 1,024. That kept a restore short while it read every byte. It also
made snapshots nearly half of the bytes sent to the bucket. At 40 GB the count would have come first, with a snapshot for every 16 GB of chunks or less.
The aim was half the bytes for each write.

`-bench Refill` in `bench/archive` measures the fleet's 4 GB with four times as much in chunks. The other columns scale its snapshot.

| chunks between snapshots, as a multiple of one | 1 | 2 | **4** | 8 | never |
|---|---|---|---|---|---|
| bytes of chunks for each write | 2,400 | 2,400 | 2,400 | 2,400 | 2,400 |
| bytes of snapshots | 1,836 | 918 | 459 | 229 | 0 |
| both, as a share of the first | 100% | 78% | 67% | 62% | 57% |

So no trigger reaches half. Four has most of the gain, and a node that has lost its values already reads 11 GB for 4 at that point
([202](202-values-in-the-bucket.md)). Half would also take zstd, or chunks without previous values. Each saves a fifth ([30](30-chunk-and-snapshot-layout.md)).

Three bounds go with it.

- **12,000,000 entries.** A restore's time now follows entries, not bytes. A snapshot of 40 GB is estimated to take 200 s, during which 6,000,000 more
  arrive at 30,000 a second, and 18,000,000 take about 20 s to restore. At that size this bound comes first, when the chunks weigh about 1.2 times the snapshot.
  So ten times the fleet pays about 3,900 bytes a write. The choice there was between bytes and an empty node voting within 30 s.
- **One more chunk for each 8 MiB of snapshot,** beyond the 1,024. Each is a request in a restore, and 8,500 took about 10 s.
- **The first 64 MiB do not count four times.** A small snapshot costs little, so a small store behaves as it did.

A large snapshot was spread over 32 steps, because every value replaced meanwhile stayed in the heap. It is now 128, so that a step of 40 GB does not keep
the keeper from folding for long. A step still writes at least four parts, so up to 4 GB nothing changes. More steps would lengthen the replay.

A restore goes on from the state that it has if the entries up to the newest snapshot are fewer than that state's keys, a request counting as 1,000 of
either. It used to compare bytes, most of which it no longer reads.
