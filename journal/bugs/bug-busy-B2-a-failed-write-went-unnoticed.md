# busy-B2: A failed write of a checkpoint went unnoticed

**Found by** an independent test on a disk with blocks that could not be written. The node logged nothing, and its checkpoint was damaged at the next start.

**Cause.** `writeback.Start` dropped the result of `sync_file_range`. Linux reports a failed write once for each descriptor, so the `fdatasync` that followed succeeded.

**Fix.** `Start` and `WriteAt` return the error. The checkpoint then keeps its older files, and the node reports trouble. A first version also failed a write where a sandbox refused the call, which a review caught: `ENOSYS`, `EOPNOTSUPP`, `EPERM` and `EINVAL` are ignored. `ESPIPE` is only for files that are not regular ones.

**Elsewhere.**

- The cache of values dropped that error too, and also those of its syncs. A sweep could then delete segments whose copies had never reached the disk. Now a segment with a failed write is reported, read and written again, and a sweep deletes nothing once a write has failed.
- The spool of a snapshot returns the error. It would have found the damage by its checksums, but only halfway through the transfer.
- The emulator ignores it on purpose, since it promises no sync. The cache of chunks is checked as it is read, and nothing counts on it. The log and the backlog do not use the call.

**Cost.** One more rewrite of a segment of 16 MiB after each failure.

**Tests.** `TestAWriteFailsIfItsPiecesCannotBeHandedToTheDisk` and `TestValuesWhoseWriteHasFailedAreReportedAndWrittenAgain`. They use the null device, which takes writes and fails syncs.
