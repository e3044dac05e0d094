Closed by [416](../416-formats-gaps-and-sleepers.md).

# F70: A bucket of another format was rebuilt if its head was lost

**Found by** a tester of the operator's tools, who attacked [F9](bug-F9-a-format-that-was-not-refused.md)'s fix with real processes of two builds.

**How it showed.** A cluster of 5f183ba lost its head, and its nodes saved their logs. A later build's `cairn recover` called their records damaged, passed over the logs in silence, and asked for `--accept-loss`.
With that it dropped three confirmed writes, and left a bucket that the old build refused. If a user had ever signed in, it panicked. That breaks promises 43 and 48.

**Cause.** Only the head's format was checked. In a record or a saved log, another format [counts as damage](bug-R2-records-that-cannot-be-read.md).

**Fix.** Without a sound head, those stand in for it. If one has another format and none has this build's, the bucket is refused.

**Test.** `TestABucketOfAnotherFormatIsRefusedThoughItsHeadIsLost` in test/recovery. It also shows that one sound record or log makes the rest mere damage again.

**Cost.** Two more listings and a read when the head is lost. If a flipped bit has hit the format of the only record too, that must be moved away, and the error names it.

**Attacked** at e13a727, with real processes. With the head missing, nodes and the command refused a bucket of 785a99f, and left it unchanged. With the head damaged the command did too, but a node on an old disk saved its log in the new format.
That let a rebuild with `--accept-loss` through, in three runs of three, and so it was with the head and all records missing. No key was lost, but the old build refused the result.

**A second fix.** A tester, with real processes, damaged the head of the format before, and started a node on an old disk. It saved its log in the new format, which let the rest pass. Nothing was lost.
A node now makes the same check for a damaged head, and the test has that case. If the records are gone as well as the head, nothing tells the format.

**Attacked** again at 227ea6e, with real processes, twice. With the head damaged, nodes on old and empty disks and both forms of the command refused the bucket, and left it unchanged. The node did rewrite the manifest of its old disk,
yet the old build then recovered every key, in the one run that tried. A second reader found the changed test stricter than before: it fails without the second fix.

**Still open** if the records are gone with the head. The test has a bucket of 785a99f.
`TestABucketOfAnotherFormatIsRefusedThoughItsRecordsAreLostWithItsHead` in test/recovery is marked.
