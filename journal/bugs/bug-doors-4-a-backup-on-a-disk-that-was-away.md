# doors-4: After its disk was away, a backup reported what it could not restore

**Found by** an independent test of the stores' connectors. The disk of `cairn backup --follow --to file://` was away for 12 s. The lag then stayed at 2 s, while restores failed for 15 minutes.

**Cause.** The copier began again under the mount point. The disk came back with its own marker, so the copier went on from its memory until its next listing.

**Fix.** Each poll also reads the last two claims, and begins again if either has gone. That holds for any store that is put back.

**Weighed.** Never to make a directory's root again: a backup whose directory was deleted would then stop.

**Cost.** Two more gets a second at the destination.

**Left.** What was put meanwhile stays under the mount point. A disk that goes and returns within one poll is noticed only by the listing.

**Test.** `TestAFollowingCopierNoticesThatItsLastPutsHaveGone` in internal/tool/backup.
