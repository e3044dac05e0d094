# The index takes changes in sorted batches, and records wait for it

Decision: the index of each key's revisions takes up to half a second of changes at a time, in the order of their keys. A record that leaves memory lingers until the index
and the cache of values have it. 2027-01-08.

## The cost

Each change searched a million keys by itself, and then walked a block of 4 KB: 3.8 µs on each node, nearly all of it waiting for memory. The one goroutine would be full at 260,000 writes a second.

    go test ./internal/storage/history -run - -bench IndexingHeartbeats -benchtime 6000000x

| µs a change, one run each on a busy machine | batches of 256 | of 20,000 | of 100,000 |
|---|---|---|---|
| sorted | 2.8 | 1.7 | 1.5 |
| and blocks of 1 KB, with each search starting where the last ended | 3.0 | 1.5 | 1.1 |

A batch of 256 is about what the index did before. A node under light load still indexes every 100 ms, since a watch that resumes skips only as far as the index goes.
The sort compares numbers that hold the next few bytes in which keys differ. A chunk's footer uses it too, in place of a stable sort of pointers.

- **Touching a block's lines, and the next blocks' first keys, ahead of the search** gained nothing: 0.95 and 0.96 µs, against 0.96 and 1.05.
- **Immutable sorted runs that merge** would take an estimated 0.4 µs. But each of the 50,000 watches that resume after a failover would search a dozen runs, and keys would be stored in each. Not built.

## A read that hung in an outage

Once, under the race detector, a read at a revision from within an outage waited two minutes for a silent bucket. We guessed that a spilled chunk had left out a previous value.
Reading found a simpler way. The index and the cache took records from memory up to 100 ms after they were published, and memory dropped them as soon as the bucket or the spill had them.
If a record was flushed and dropped in that time, and the outage then began, the index had to read it back from the bucket. Every read of an old revision waits for the index.

`TestWhatLeftMemoryJustBeforeAnOutageIsNotReadBackFromTheBucket` fails that way without the change. The run that hung left nothing to show that this was its cause.
Longer batches would have made the window five times as wide, so the records now linger: up to half of `--recent-bytes`, or 8 MiB. Readers are not shown them.
A spilled chunk also waits 10 s for its previous values, and not 250 ms, since only the bucket would have one that it left out.
