# Breaking what changed on the default path

A second reader went through the product's changes from 343b1197 to 4c84fee2, apart from the backup, undo, the live import and succession.
No confirmed write was lost or applied twice, no answer was wrong, and no watcher missed or repeated a change.

## Found and mended

| what happened | the fix | its test |
|---|---|---|
| Without voters, the door took a slow bucket for an overload, and its own refusals kept it narrow. | It is wide open while the head names no voters, at a node and at a proxy. | `TestADoorIsOpenWhileCommitsWaitForTheBucket` |
| A watch that followed its client to a node at its `--max-watches` was ended, though nothing had failed. | For ten seconds after such a move, that refusal sends the stream on to another node. | `TestAWatchOutlivesAMoveToANodeThatHasNoRoomForIt` |
| With `--bucket file:///X --data-dir /X` a node never started: the log now held the lock that the bucket needs. | That is refused, by name. No release has had buckets in directories. | `TestTheBucketsOwnDirectoryIsRefusedAsTheDataDirectory` |

### The door

A lone node was offered 3,000 puts a second, whatever it answered. Each figure is one run, on shared cores.

| build | served a second, at 2 s a put | once puts take 50 to 300 ms again |
|---|---|---|
| 343b1197, which has no door | about 3,000 | all |
| with the door | about 500 | half are refused for 18 s |
| mended | about 3,000 | all |

Through a proxy the mended build refused none in one run, and about 6% in another. 343b1197 refused most.

The limit is the recent rate times the time of a commit. Through the bucket answers come in lumps, and a write waits for up to two commits. So each limit gave a lower rate, and that a lower limit.
Allowing for three commits was considered and not built: on a narrow link the time of a commit is itself the queue, and the limit would follow it up.
The price of the fix is that an overload which costs the leader its voters meets no door until they are back. It is then bounded as it was before there was one.
The test covers the door. That nodes and proxies tell it of the voters was checked only by these runs.

## What held

Five nodes in three zones served five clients of package `client` and two behind a proxy. One watcher built the history, which had to be gapless. Against it were checked
every confirmed and refused write, paged and streamed lists of the present and the past, watchers from old revisions with previous values, slow readers, and progress notices.
A third of the lists had a deadline under 100 ms. Thousands of keys were made and deleted again, so that the store shrank. Nodes were killed, wiped, paused and cut off, and the bucket went out, lost replies and landed puts late.
At the end each node was read whole, and the bucket verified. Snapshots were due after 4 or 8 MiB, and `--delete-grace` was 1 s. The rig is on the branch `wip-breaker`.

| run | faults | confirmed writes |
|---|---|---|
| 2 MiB of recent records: restores, replays, the spill, and four snapshots taken up by a later writer | 13 | 79,456 |
| 256 KiB of them and 256 MiB of memory, with the race detector | 14 | 20,306 |
| floods of 40,000 writers, and `--direct-bytes 100KiB` | 8 | 286,058 |
| such floods over links of 80 kB/s | 3 | 85,238 |
| 8 GiB of memory | 27 | 34,065 |
| no restarts, so that records were let go by age | 19 | 29,662 |

- Those floods did not narrow the door. A slow bucket did, before the fix: of about 84,000 puts that a node or a proxy refused, none was applied.
- 60,000 random steps of two lean streams, with reconnects, frames that shared a subject, and sizes at zstd's block boundaries, gave back every frame exactly.
- Five voters in three zones kept their leader while single values took their links seconds.

## Seen and left

With 8,000 small puts a second over links of 80 kB/s, a leader drops its voters after about ten seconds. 343b1197 does the same. Under the floods over such links, on
a starved machine, leaders also stepped down, once for 17 s without a successor. That was not compared with the older build.

A restore that keeps writes on the disk was read, and not run.
