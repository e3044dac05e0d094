# H3: Saving a snapshot from a node whose disk hangs never ended

**How it shows.** With the node's file system frozen, the `Snapshot` call had neither an answer nor an error after 30 s.

**Cause.** The file for etcd is built in the data directory, with no timeout. [M1](bug-M1-a-disk-that-hangs.md) gave one only to the caches.

**Fix.** The file is built beside the call, which fails with `Unavailable` once one part of it, of up to 16 MiB, has taken 20 s. Waiting for the bucket or the client does not count.
The work that hangs keeps the node's one place for a snapshot, so later calls are refused at once, and it ends when the disk answers.

**Tests.** `TestSavingASnapshotFromANodeWhoseDiskHangsEnds` in test/e2e failed before. It needs the right to mount.
`TestASnapshotIsGivenUpForItsDiskAndNotForItsClient` in internal/server/etcdapi runs anywhere.

**Cost.** A disk that writes under about 1 MB a second fails a snapshot too. While it hangs, the node holds that snapshot's state and one part in memory.

**Attacked.** With the disk frozen part of the way through, the call failed after 20 s, reads went on, and the next snapshot after the thaw was whole. A freeze of 12 s and a client that stopped for 25 s failed nothing.
A node that is paused for over 20 s fails the call too, and blames its disk.
