# H3: Saving a snapshot from a node whose disk hangs never ended

**How it shows.** With the node's file system frozen, the `Snapshot` call had neither an answer nor an error after 30 s.

**Cause.** The file for etcd is built in the data directory, with no timeout. [M1](bug-M1-a-disk-that-hangs.md) gave one only to the caches.

**Fix.** The file is built beside the call, which fails with `Unavailable` once one part of it, of up to 16 MiB, has taken 20 s. Waiting for the bucket or the client does not count.
The work that hangs keeps the node's one place for a snapshot, so later calls are refused at once, and it ends when the disk answers.

**Tests.** `TestSavingASnapshotFromANodeWhoseDiskHangsEnds` in test/e2e failed before. It needs the right to mount.
`TestASnapshotIsGivenUpForItsDiskAndNotForItsClient` in internal/etcdapi runs anywhere.

**Cost.** A disk that writes under about 1 MB a second fails a snapshot too. While it hangs, the node holds that snapshot's state and one part in memory.
