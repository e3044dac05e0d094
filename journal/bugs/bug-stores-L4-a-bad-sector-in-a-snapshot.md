# stores-L4: One unreadable snapshot in a `file://` bucket kept the node from starting

**Found by** an independent test of the stores. Reads of one part of the newest snapshot failed with `EIO`, and the node went on trying, though the chunks had every write.

**Cause.** The archive took `EIO` for a passing error.

**Fix.** The one function that reads the archive's objects gives no bytes for `EIO`, and logs it. Every reader, the leader's checks too, takes that for damage after a second look, and works around it or repairs it. The same holds for the backlog's files.

**Cost.** An `EIO` that lasts for [2 s](bug-blips-1-a-brief-read-error-counted-as-damage.md) and then passes causes a needless snapshot.

**Test.** `TestARestoreWorksAroundASnapshotOnABadSector` in internal/storage/archive.
