# A daily backup had gaps, and succeeded

**Found by** a review of the guides for caveats under default settings.

**How it showed.** A source keeps two hours. A backup that ran once a day could restore only those hours of each day, despite `--keep`. It logged that at the lowest level, and exited with 0.

**Cause.** The source has deleted the history by then, and a backup only reads it. So no run can fill the gap. The fault was to call that a success.

**Fix.** A single run copies all that it can, expires what is due, and then fails if it has left a gap. `--allow-gaps` accepts that. With `--follow` a gap is logged as an error, and counted as a failure.

**Turned down.** To have the backup hold the source's history back. It would need the right to write there, and a backup that was given up would make the source grow without end.

**Cost.** A daily job on default settings fails until it has `--follow`, that flag, or a longer `--restore-period` at the source. Only the run that leaves a gap says so. If it is killed first, `cairn verify` still lists the gap.

**Test.** `TestAGapIsReportedOnceByTheRunThatLeavesIt` in `internal/tool/backup`.
