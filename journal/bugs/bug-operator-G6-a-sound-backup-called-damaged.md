# operator-G6: `cairn verify` called a sound backup damaged while old objects expired

**Found by** an independent test of the operator's tools.

**How it showed.** Beside `cairn backup --follow`, `verify` named a missing chunk. The same backup passed at rest.

**Cause.** A reader tells deletion from loss by reading the head again. A backup's made-up head never changed.

**Fix.** The copier notes under `expired/` what it gives up, before it deletes any. The made-up head reads that note each time, and drops what has expired, as a cluster's does.
The copier first deletes the notes that this outdates, so a store that forbids deleting stops it before anything is given up.

**Cost.** One small listing for each read of that head.

**Tests.** `TestWhatExpiresAtAnyPointOfAVerificationIsNoDamage` and `TestNothingIsGivenUpWhereNothingMayBeDeleted` in `internal/tool/backup`.
