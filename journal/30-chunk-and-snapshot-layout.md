# The layout of chunks and snapshots

The leader packs every write once, at up to 20 MB/s now and 200 MB/s later, on the machine that also confirms
writes. In a storm each node unpacks an hour of them. A narrow watcher wants a few records out of thousands. Stored
bytes come last: 100 GB costs about $2.30 a month.

    go test ./bench/archive -run - -bench Codec -benchtime 0.5s

packs one second of the fleet's writes on one core. Rates and ratios are of the new values alone. A write changes
an eighth of a large value, and one key in ten holds noise. The machine was busy (load 29 on 32 cores), so rates
are low and differences of a fifth mean little.

| block | previous values | codec | pack MB/s | unpack MB/s | ratio |
|---|---|---|---|---|---|
| 32 KB | yes | s2 | 665 | 1,535 | 1.61 |
| **256 KB** | **yes** | **s2** | **619** | **1,609** | **1.68** |
| 2 MB | yes | s2 | 536 | 1,571 | 1.68 |
| 256 KB | yes | s2, "better" | 256 | 1,266 | 1.79 |
| 32 KB | yes | zstd, fastest | 202 | 1,055 | 2.03 |
| 256 KB | yes | zstd, fastest | 152 | 1,108 | 2.09 |
| 2 MB | yes | zstd, fastest | 206 | 1,118 | 2.12 |
| 256 KB | no | s2 | 801 | 2,220 | 2.11 |
| 256 KB | no | zstd, fastest | 209 | 1,324 | 2.69 |

**s2.** zstd stores a fifth less, for three times the leader's CPU: a whole core at 200 MB/s, against a third of
one. s2 also needs no encoder state, so an archive costs nothing to create, which the simulation does millions of
times. zstd would win where the bucket's bandwidth is the limit; each section has a version byte for that day.

**256 KB blocks.** Larger ones compress no better, and a narrow watcher downloads and unpacks a whole block for one
record. Smaller ones lose only 4%, but every block has a row in a table that readers keep in memory: at 32 KB, up to
eight times as many. A request costs 50 ms or more whatever its size, so the smaller download would not be felt.

**Previous values stay.** They make a chunk serve `prev_kv` and past reads by itself. The guess was that, lying beside
their successors, they would compress to nothing. They don't: they add a quarter to the bytes (2.11 to 1.68) and
take about a quarter off both speeds, because the part that changed is stored twice and small values change
wholly. Without them a watcher would need a second lookup, in another chunk, for each event.

**Snapshot parts of 32 MB**, by key range, were reasoned, not compared: 128 puts for 4 GB, which at one snapshot every
200 s is $8 a month, and enough objects to load in parallel. Four are in flight, and compress in turn, so a snapshot
takes one core and about 100 MB. The keeper writes a 32nd of the state each second. Slower would be gentler, but the
state being written pins every value replaced meanwhile, up to 20 MB for each second. Unpaced, 4.09 GB took 7.8 s,
became 1.80 GB, and loaded in 2.4 s (`-bench Restore -benchtime 1x`).

**One checksum scheme.** The first sketch had the head hold each footer's hash and the footer each block's. Hashing
the object's name and the offset into each section catches the same mistakes (the wrong object, the wrong range, a
stale cache file) and stores nothing, since the name holds the last entry's checksum.

Sections were at first split into frames, in case one record held a 4 GB deletion
("archive: write chunks and read history by revision, block and key", e256998). The store bounds a record at about
300 MB, so the frames went.
