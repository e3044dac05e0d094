# F72: A read-only node took another cluster's data directory

**Found by** a tester of the promises, with real processes.

**How it showed.** A `--read-only` node was given the data directory of a stopped member of another cluster. It served, and swept away that member's cached values. No answer was wrong,
but such a cache may have the last copy of a value that its bucket has lost. That breaks promise 43.

**Cause.** A read-only node has no log, and so never opened the one that says whose the directory is.

**Fix.** It reads the log's manifest before it opens the caches, and refuses one of another cluster or format.

**Tests.** `TestAReadOnlyNodeRefusesTheDataDirectoryOfAnotherCluster` in internal/node, and one more case in `TestAnOldBucketOrDiskIsRefusedUnchangedAndASnapshotCarriesTheDataAcross`.

**Cost.** One read of the head as it starts, if the directory has a log.

**Attacked** at e13a727, with real processes. The directory was refused and left unchanged, also if the bucket was down as the node started. An empty prefix left it unchanged too. A directory of the node's own cluster was accepted,
and its member then started from it with all its keys.
