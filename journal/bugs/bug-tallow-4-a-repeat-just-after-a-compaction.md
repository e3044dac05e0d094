# tallow-4: A repeat just after a compaction is told only its revision

**Found by** an independent check of the promises, with real processes.

**How it shows.** A transaction that reads is repeated at a node that has restarted, just after a compaction to the newest revision. It gets `applied at revision N`, since a revision "has not reached the bucket". A later copy gets the response.

**Cause,** from reading. `AtCompacted` asks the bucket for all changes up to the compaction, though the last are only in memory.

**Left to try.** Take those from memory, as `eachChange` does. No fix is in, and no test shows it.

## The ending

The cause was as read. A view of the past now takes the revisions that the bucket lacks from memory. `TestARepeatJustAfterACompactionGetsItsResponse` in internal/server/etcdapi failed before.
