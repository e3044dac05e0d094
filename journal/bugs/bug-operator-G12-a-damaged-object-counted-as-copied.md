# operator-G12: `cairn backup` reported a revision, and nothing could be restored

**Found by** an independent test of the operator's tools.

**How it showed.** After a bit had flipped in an object under `finished/`, the next run reported revision 17. A restore found nothing.

**Cause.** A put that found its name taken counted as done if the size matched. A snapshot's part was skipped by its name alone.

**Fix.** An object that is already there is read. It counts if its bytes are the same, or else if its size is right and its checksums hold, since a change of key gives other bytes.
Otherwise the run fails, and names the object to delete. `verify` names a damaged description too. A snapshot that has lost an object no longer counts, and is copied again.
A run does not read again what an earlier one has finished, so only `verify` or a restore finds a bit that flips there.

**Cost.** A run that goes on with a half-copied snapshot reads its parts from the backup once.

**Tests.** `TestADamagedObjectInTheWayIsNotCountedAsCopied` and `TestARunReportsNothingThatRestsOnALostObject` in `internal/tool/backup`.
