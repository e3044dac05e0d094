# operator-G5: a sound backup needed a key that its run lacked

**Found by** an independent test of the operator's tools, on v0.5.0.

**How it showed.** After a change of key, a run with the new key alone called the old objects damaged, copied some again, and called the backup sound. A restore with that key failed.

**Cause.** The copier took a missing key for damage. And a restore reads the footers back to the snapshot before its own, which only stands in for damage, and failed on a missing key there.

**Fix.** A missing key ends the run with an error that says what to do. A restore that meets one in the earlier history does without that history. Either alone would leave a case: a run reads only a sample of the older objects.

**Cost.** A copier in the old prefix that has only the new key fails, or logs errors, until it gets the new prefix that the manual asks for.

**Test.** `TestAKeyThatWasGivenUpIsNoDamageAndNoObstacleToLaterRevisions`.
