# chores-3, chores-4: After a move, one check passed and another failed, both wrongly

**Found by** an independent test of the operator's tools, with real processes.

## chores-3

**How it showed.** After a move under 13136ef0, a node that had been paused confirmed five writes at the original. The changelog says to run `cairn adopt --from` again to find that out. It exited with 0.

**Cause.** For a home that was adopted already it compared only the numbers of the two tips, and the new home had got further.

**Fix.** It looks for the original's tip in the home's history, by checksum. If that history has been dropped, or cannot be read without a key, it refuses an original whose head was put after its identity was closed.

**Cost.** It then also refuses if that node wrote nothing. An original that was never closed has no such time, and is closed with a warning: to leave it open would be worse.

**Test.** `TestAdoptingAgainFindsThatTheOriginalWentOnThoughTheHomeHasGotFurther` in internal/storage/archive/identity.

## chores-4

**How it showed.** A backup job with `--allow-gaps` ran less often than the retention. After a move by the manual it failed for good.

**Cause.** Across a gap the backup takes a new identity for a prefix that may have been put back. A move gives one too.

**Fix.** An adoption that has compared the copy with a sound original notes the original's identity in the new one, and the backup accepts that.

**Left.** An adoption that is interrupted after it has closed the original notes none, so such a job still needs a new prefix.

**Tests.** `TestABackupGoesOnAfterAGapOnlyIfTheSourceHasMovedWhole` in internal/tool/backup, and `TestAHomeGoesOnOnlyFromAnOriginalThatWasSoundAndWasCompared` in internal/storage/archive/identity.
