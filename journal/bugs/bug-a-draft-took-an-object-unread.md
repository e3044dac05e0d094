# A draft took an object that it had not read

**Found by** a reading of the code for places that take an object's presence for its soundness.

**How it showed.** In a test only. A leader put a draft's meta, and died before the head named the snapshot. The meta was then damaged. The successor's put found an object there, and it named the snapshot, which cannot be read.
That alone loses nothing, since the history before it is still there. But the cluster counted on a snapshot that it did not have, as if the damage had come a moment later.

**Cause.** `putSections` took a failed condition for success. Parts were already read and compared.

**Fix.** It reads the object, and compares its sections with its own. If they differ, the draft is given up as damaged, and another snapshot is begun.

**Cost.** One read, only where a put has met an object.

**Test.** `TestADraftIsNotFinishedWithADamagedMetaThatADeadLeaderHasLeft` in `internal/storage/archive`.
