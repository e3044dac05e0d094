# H3: Saving a snapshot from a node whose disk hangs never ends (open)

**How it shows.** With the node's file system frozen, the `Snapshot` call had neither an answer nor an error after 30 s.

**Cause.** The file for etcd is built in the data directory, with no timeout. [M1](bug-M1-a-disk-that-hangs.md) gave one only to the caches.

**What was tried.** No fix. The one to try is to build the file beside the call, and fail the call when that stops advancing.

**Test.** `TestSavingASnapshotFromANodeWhoseDiskHangsEnds` in test/e2e, with `-known`. It needs the right to mount.
