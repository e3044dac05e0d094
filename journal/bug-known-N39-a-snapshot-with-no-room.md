# known-N39: a snapshot can fail as compacted on a node with no room

**Open.** **Found by** a review of what earlier pages had left, here [660](660-a-snapshot-is-whole-before-it-is-sent.md).

**How it shows.** A node has no room for the file on its disk, in its cache or in its bytes in flight. While a client reads the snapshot, the keys are replaced and compacted, and the bucket drops the old values. The call fails, and says so.

**Cause.** The file is then made as it is sent, and nothing keeps its values.

**Left to try.** Have the leader keep the history for as long as a snapshot is being sent. That changes the protocol, and was not tried.

**Test.** `TestASnapshotOutlivesACompactionThoughTheNodeHasNoRoomForIt` in `internal/server/etcdapi`.
