# keeps-1: a head names a chunk that was put under the mount point

**Still open.** 13136ef0 does the same.

**Found** by an independent test of the fixes, with real processes. A single node with `--replicas 1` used `file:///mnt/bucket`. The disk was away while the chunk of a 300 KB write was put, and back for the put of the head.
The write was confirmed. The node was killed before its next listing, which comes every 30 s, and would not serve again: the chunk was missing. It lay hidden under the mount point. Once it was copied back, all 16 keys returned.

An exchange of two directories stood in for the mount, and was timed on purpose: the gap is a few syncs. That showed it in three runs of three. Fifteen blind absences of 15 ms did no harm, nor did one of 4 s. Nor did SIGTERM, or a kill 40 s later.

**Cause.** `prepare` in bucket/file/write.go makes the bucket's directory again for any put, even in a process that has used the bucket. A node that is killed before it notices the damage saves nothing, which is N17.

**Left to try.** No fix has been tried. The store could remember its directory's device and inode, and fail a put with `ErrNoBucket` if they differ. That must not refuse a disk that comes back as another device, or a directory that was put back from a copy.

**Test.** `TestNoPutIsConfirmedUnderTheMountPointWhileTheDiskIsAway` in bucket/file is marked as expected to fail.
