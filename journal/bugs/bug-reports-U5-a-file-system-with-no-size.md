# reports-U5: A file system that reports no size counted as full

**Found by** an independent test on ramfs, where an empty single node refused every put.

**Cause.** `statfs` gives 0 blocks there, in all and free, and `FreeBytes` took that for a full disk.

**Fix.** With no blocks in all it reports ample room. Every measure of free room goes through that call. Should such a file system fill up, the writes say so.

**Test.** `TestAFileSystemThatReportsNoSizeIsNotFull`. `TestTheRoomForAFolderIsThatOfTheDiskItLeadsTo` used /proc as a full disk, and now requires that file system's own figure.
