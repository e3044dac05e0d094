# operator-G7: `cairn undo` left a changed value that had the old one's checksum

**Found by** an independent test of the operator's tools.

**How it showed.** A value of 4 KiB was replaced by one with the same length and xxhash64. The undo found nothing to update.

**Cause.** It compared large values by checksum, which a client can choose.

**Fix.** A key is unchanged if it also has the same revision. If only the checksum matches, the past value is read, and the two are compared by SHA-256.

**Cost.** It reads the large values that were put again unchanged, as those of an earlier undo are.

**Test.** `TestUndoComparesLargeValuesAndNotTheirChecksums` in `test/recovery`.
