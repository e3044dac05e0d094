# keeps-1: a head named a chunk that was put under the mount point

**Found** by an independent test of the fixes, with real processes. 13136ef0 did the same. A single node with `--replicas 1` used `file:///mnt/bucket`. The disk was away while the chunk of a 300 KB write was put, and back for the put of the head.
The write was confirmed. The node was killed before its next listing, which comes every 30 s, and would not serve again: the chunk was missing. It lay hidden under the mount point. Once it was copied back, all 16 keys returned.

An exchange of two directories stood in for the mount, and was timed on purpose: the gap is a few syncs. That showed it in three runs of three. Fifteen blind absences of 15 ms did no harm, nor did one of 4 s. Nor did SIGTERM, or a kill 40 s later.

**Cause.** `prepare` in bucket/file/write.go made the bucket's directory again for any put, even in a process that had used the bucket. A node that is killed before it notices the damage saves nothing, which is N17.

**Fix.** A leader's puts of data fail with `ErrNoBucket` unless the directory has a `head`. That is checked again under the lock, just before the rename. It also covers a bucket that is the mount point itself.

**Tried, and undone.** The store remembered its directory, and refused every put if that had gone, or an empty one had taken its place. That ended this story.
But a node whose whole directory was deleted could then not save its log, and `cairn recover` found no cluster, where it had kept every write of a small store.

**Left.** An old copy of the bucket that was left under the mount point still takes puts. It looks like a directory that was put back, or a disk that has come back as another device.

**Cost.** Two calls of `stat` for each such put.

**Tests.** `TestNoPutIsConfirmedUnderTheMountPointWhileTheDiskIsAway` in bucket/file, and `TestADirectoryWithoutAHeadTakesASavedLogButNoLeadersChunk` in internal/storage/archive.

`TestNoPutIsConfirmedInAnOldCopyUnderTheMountPoint` in bucket/file shows what is left, and is marked.

**Fixed since.** The store remembers in which directory it last put the head, and that file's time. A leader's put of data needs the same directory, or else that very version of the head.
An old copy is neither. A disk that comes back as another device has that version, and a successor's head is in the same directory, so neither is refused. What a node saves for a recovery has no landmark, as before.
It costs two calls of `stat` for each put of the head. The test is no longer marked, and `TestPutsGoOnInADiskThatComesBackAsAnotherDeviceAndAfterAnothersHead` guards the other side.

A copy that has the leader's very last head, with its time, passes. It was made within a third of a lease, and is an [exact clone](bug-known-X10-an-exact-clone.md): the put of the next head would land there too.
