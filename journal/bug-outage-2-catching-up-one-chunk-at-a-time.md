# outage-2: In an outage, a follower catches up one chunk at a time

**Open.** Found by seeds 5471 and 7851 of `TestOutageSeeds`. No fix has been tried.

**How it shows.** A follower that was away gains steadily, but no faster than the writes, and so serves nothing. In seed 5471 it took 21 entries a second.

**Cause.** It asks for the next spilled chunk only when it has the last (`fetchSpilled`). So it stays behind if a chunk holds less than a round trip's writes. The shipped chunks hold megabytes.
Several fetches at a time would mend it.

**Test.** `TestAFollowerCatchesUpInAnOutageThoughEachChunkHasOneWrite` in test/sim is marked. It is a story, so that no change reshuffles it. Its twin with larger chunks passes.
