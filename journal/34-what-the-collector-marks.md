# What the collector marks, and how often

At full size a cycle cost about 0.7 s of CPU time, every 14 s, and [writes that met one](03-the-slowest-writes.md) were
half of the slowest 1%. There are two ways out: cheaper cycles, or fewer. We expected to win by the first, and won by
the second.

## Cheaper cycles

A heap profile showed three objects for each key (its value, its `KeyValue`, its entry in the index of history), and
some 400,000 more in the tree and in recent history.

    GOGC=30 GOMAXPROCS=1 go test ./bench/archive -run - -bench Collection -benchtime 20x

builds that heap and collects it. Other work moved the figures by half between batches, so the variants of a column
ran at the same time, and only a column can be compared. CPU ms for a cycle; each row includes those above. All but
the first column had the heap in huge pages, as a node does. The last three rows were throwaway patches.

| | objects, millions | first | second | third |
|---|---|---|---|---|
| as it was | 2.65 | 648 | | |
| **the index in blocks of 4 KB** (3eb89d8) | 2.04 | 647 | 455 | 709 |
| no state kept for each page of recent records | 1.68 | | 382 | 697 |
| `KeyValue`s inside the tree's leaves | 1.14 | | | 590 |
| the runtime's own tables in huge pages too | 1.14 | | | 470 |

**A cycle's cost does not go by objects.** Taking away a quarter of them changed nothing, for the second time. It goes by
cache misses, and the dear ones are the values': most are alone or nearly so in their span, and marking one reads the
span's table entry, its header and its mark bits. With values of 8 bytes a cycle took 258 ms against 499.

- The packed index stays for its memory: 50 bytes a key against 128, and 4.1 a revision against 3.7
  (`go test ./internal/storage/history -run - -bench IndexOfAnHour -benchtime 1x`).
- Without the pages' states, a read a few seconds back would have to undo tens of thousands of records, or wait for the index.
- `KeyValue`s in the leaves would add over a kilobyte to every write's garbage, which for small values gives the gain back.
- The runtime's tables can only be found by reading the process's maps, and moved by a call that holds up all its threads.
- Packing values into slabs would remove the dear misses. It needs a compactor that replaces them inside immutable
  states, and was not built.

## Fewer cycles

A follower must allocate each value once. The leader allocated about five times that, by its allocation profile
during a snapshot (`--enable-pprof`, `/debug/pprof/allocs`):

| | share of the leader's garbage | now |
|---|---|---|
| the entry | 18% | |
| snapshot parts | 16% | built in the same four buffers (b7cc099) |
| chunks | 12% | the same |
| a forwarded write's frame | 12% | |
| that write's value, copied out of the frame | 12% | left in the frame (d0f003d) |

A buffer is used again only if its put succeeded at once. A put that has failed may still be reading it, and may yet
land: it would store the next object's bytes under this one's name.

With these and that day's changes to the server, a follower collects about every 32 s at peak, and a leader that is
writing a snapshot about every 19 s (`GODEBUG=gctrace=1`).

Not measurably better, and not kept: sparing an edit of the tree its look at the children that it left alone
(`go test ./internal/kv/store -run - -bench Swap/identified`: 9.5 to 12.5 µs against 10.8 to 11.9).
