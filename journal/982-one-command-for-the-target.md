# One command for the target

Decision: `bench target` plays ten times the fleet in three zones, and then kills the leader. **The first three runs at full size all collapsed, so there is no p99 yet.** 2027-01-10.

## The load

The fleet's mean write is 4.2 KB, and it never creates or deletes a key. Its load is unchanged, so that old figures still compare. The target's differs:

| problem | choice | why not otherwise |
|---|---|---|
| a mean of 7 KB | The busiest 1% of tasks have values twice as long, which gives 7,025 bytes and 40.8 GB. | Longer values for all would store 67 GB. More task writes would make the hot keys hotter. |
| keys that come and go | A quarter of the heartbeats give way to creations and deletions of keys whose names are used once. | If a task were deleted, its event would not say which of two racing writes it was. |
| 40 GB do not fit | Only each key's first value is cut. | `--value-bytes-max` also cuts the writes, whose bytes are the trouble. |

The made-up pods shrink 2.7 times with s2, against 2.5 for a real one. Together they shrink tenfold with zstd, which probably flatters it.

The first small run failed: after the kill, a quiet watcher resumed from a compacted revision, and was rightly canceled. The generator now resumes after the last compaction. The audit still counts every event that is owed.

## The baseline

```sh
go run ./bench target --duration 40s --list-after 22s --compact-every 10s --stored-gb 8 --warm-up 2s --bucket-dir /dev/shm    # and --rate
```

Each run had 6,000,001 keys, 8 GB and 500,000 watchers on 15,000 connections, with the three nodes on one disk. Each was cut off after 270 s, before its audit and its kill. No answer was wrong until then.

| build | offered | loading, s | confirmed a second, in each 5 s of the last 40 | time that the host withheld, core-seconds |
|---|---|---|---|---|
| 8d8764a9 | 30,000 | 141 | 7,300 to 16,900 | 1,418 |
| 89b83890 | 20,000 | 133 | 8,000 to 13,600 | 1,019 |
| 8d8764a9 | 20,000 | 118 | 13,500 to 26,500 | 901 |

In all three the generator stayed near its bound of 20,000 requests, and the nodes answered "too many requests". The host withheld a fifth to a third as much time as the run used, where quiet runs lose 1%.
One run of each says nothing of which build is better. The cause was not found: the shared disk, retries on hot keys, the list and the host are all suspects.

The mistake was to spend all the time on full runs with too short a limit. Next, allow ten minutes a run, raise `--scale` from 4, and keep the whole log, to see when the collapse begins. **A kill at full load is still not timed.**
