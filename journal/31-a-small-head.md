# Keeping the head small

The head is put every second and streamed to every follower, and a chunk takes about 270 bytes in it. Two hours are
7,200 chunks, or up to 144,000 in bucket mode. A restarted node also needs to know which keys changed when, and
3,600 footers at 175 ms each are 10 s even 64 at a time.

So chunks are folded, 16 at a time, into index objects. Three ways to name those were weighed on paper:

- **All in the head**, merged in tiers. Small only if merging never stops, and a merge's memory has no bound when
  most keys are written once.
- **A catalogue object** that lists them. One more kind of object, one more put for each fold, one more round trip
  for each restore.
- **Each index lists the ones before it**, and the head names the newest. Chosen. Its weakness is that one bad object
  hides the rest, so indexes can be rebuilt from a listing and the chunks' footers ([33](33-deleting-and-damage.md)).

Whether to merge at all was measured, on an hour of the fleet's keys (10.8 million revisions), the two runs side by
side on a busy machine. The flat one has `fanIn` in `internal/storage/archive/fold.go` set to `1 << 20`.

    go test ./bench/archive -run - -bench Hour -benchtime 1x

| | indexes | their size | keys to look up on loading | cold load, default emulator | leader's time in the hour | longest step | largest head |
|---|---|---|---|---|---|---|---|
| flat | 225 | 58 MB | 6.8 million | 2.4 s | 15.8 s | 0.12 s | 4,550 B |
| **merged by eights** | 8 | 39 MB | 1.5 million | 0.85 s | 18.8 s | 0.72 s | 4,549 B |

Flat was closer than expected: at this size it would have done. Merging stays because it costs three seconds an hour
and some twenty lines, and because in bucket mode flat means thousands of indexes an hour, each of which lists all
the others. The load above only counts keys; a node also looks each one up in its own index.

Snapshots could have grown the head too: two hours at peak make 36. Only the oldest and the two newest are needed.
The head keeps eight, dropping the one whose neighbours are closest in time. The price is that the floor rises in
larger steps, so the bucket holds somewhat more history than was asked for.
