# known-N39: a snapshot can fail as compacted on a node with no room

**Open.** **Found by** a review of what earlier pages had left, here [660](../660-a-snapshot-is-whole-before-it-is-sent.md).

**How it shows.** A node has no room for the file on its disk, in its cache or in its bytes in flight. While a client reads the snapshot, the keys are replaced and compacted, and the bucket drops the old values. The call fails, and says why and what to do. With the default `--restore-period` the reading must take over two hours.

**Cause.** The file is then made as it is sent, and nothing keeps its values.

**Left to try.** Have the leader keep the history for as long as a snapshot is being sent. That was not tried. It would not help a read-only node, or one that is cut off, which can ask nobody.
And a node with no `--bucket` would keep more history just when its disk is full.

**Test.** `TestASnapshotOutlivesACompactionThoughTheNodeHasNoRoomForIt` in `internal/server/etcdapi`.
