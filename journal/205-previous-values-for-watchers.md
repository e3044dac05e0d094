An event may refer to its previous value, which the stream loads just before it sends it. 2027-01-05. Stands.

# Previous values for watchers

Once large values left the heap, a record had only a reference to the value that it replaced. Kubernetes watches with `prev_kv`, so
loading that value is on the main job's path. And if it is not at hand, only the streams that want it may wait.

| option | |
|---|---|
| The hub waits for the value | One value in the bucket would hold up every watcher of the node. Not built. |
| Those watchers move to replay | A pass is shared too, and a record from the bucket may also lack the value. Not built. |
| The event keeps the reference, and the stream's goroutine loads it | Built. The outbox already keeps the order, and progress notices behind events. |

The hub still loads a value that is at hand, once for all watchers, so the usual event is written to its sockets as before.

## One message, a piece at a time

etcd splits a revision only if the watcher asked for fragments. A reference has the value's length, so a message's length is known before
any value is loaded, and `rpc.Call.WritePart` writes it a piece at a time. The pieces have a reserve of their own, since a full outbox can
be emptied only by loading more. A first piece is a sixty-fourth of what is left, so that clients which never read take little of it.

A value that is lost before its response has begun ends that watch alone, as compacted or as damaged. Half a message cannot be taken
back, so a value lost later resets the stream. The client resumes its watches, and then hears of the compaction.

## Three wrong guesses

**That passes need no longer share a large revision's events.** We removed `watch/shared.go`, and
`TestSlowWatchersThatReplayAHugeDeletionShareOneCopyOfIt` failed in both of two runs. An event without its value still takes about 260 bytes.
Eight copies of 8,000 are more than the 11 MiB that a node of 512 MiB has for events, so it reset four streams. The sharing is back, without
the part that shared values with a block. `rpc/pieces.go` stays too: a huge list would otherwise be in memory twice.

**That a piece at a time is quick enough.** A small node's piece is at most 340 KB, and a round of requests to the bucket took 150 to 800 ms.
So a deletion of 150 MB would hold a stream for minutes. A stream whose responses need several pieces now first has all their values brought
to the local disk, in one pass that serves its other watchers too. That also finds a lost value before the first byte is sent.

**That this was why watchers stalled** in `go test ./test/faults -run SmallNodes -full`. It failed again, and a log of each slow load showed
ordinary replay waiting about 400 ms for 1 to 10 values in every full outbox. About half of the chunks had omitted a previous value. A leader
cuts a chunk before its last entries are published, so a key that was written twice in one chunk had its first value nowhere that history
looked. It now looks in the chunk itself, and in the next run 2 of the first 348 chunks omitted one.
That run passed, and no node of 512 MiB held over 443.

## What is not covered

- A stream that waits for a value holds up its own other watches. A pass waits for it as for any slow client, and then leaves it behind.
- Replay of chunks that omit many values costs a round of requests for each outbox. A leader that lacks its values writes such chunks.
- Without room on the local disk, a large deletion's values come a piece at a time, for each watcher. If one in the middle is damaged,
  the stream is reset at every attempt, and the watch is not told why.
