# outage-2: In an outage, a follower catches up one chunk at a time

**Found by** seeds 5471 and 7851 of `TestOutageSeeds`.

**How it shows.** A follower that was away gains steadily, but no faster than the writes, and so serves nothing. In seed 5471 it took 21 entries a second.

**Cause.** It asks for the next spilled chunk only when it has the last (`fetchSpilled`). So it stays behind if a chunk holds less than a round trip's writes. The shipped chunks hold megabytes.

**Fix** (`sendSpilled`). The answer to a fetch holds up to 32 chunks, read side by side, if they fit half a window and half a backlog. No message changes. With that change alone both seeds pass.

**Tried first.** To read those chunks one after another passed too. But a disk that takes 30 ms a read would then have been the limit, and a long answer would have outlasted its asker's patience.

**Cost.** None with the shipped sizes, where one full chunk fills a message. A follower still gains only if half a backlog holds more than a round trip's writes.

**Test.** `TestAFollowerCatchesUpInAnOutageThoughEachChunkHasOneWrite` in test/sim, with a planted mistake.
`TestAFollowerCatchesUpInAnOutageThoughARoundTripsWritesFillOver32Chunks` in test/sim showed what was left. It passes since a follower copies the files, and its leader keeps the entries that follow them.
