# M3: A node whose data directory was deleted goes on voting

**It showed** as a ready voter that acknowledged entries into files with no name. After a crash of all nodes and the loss of one other disk, the cluster needed `cairn recover`.

**Cause.** Nothing checked that the log's files still existed. The next segment is opened only after 16 MiB, and the caches make the directory again.

**Fix.** Every 100 ms the log checks that its lock is the same file, and that its manifest and segments are there. If not, it fails for good, so the node acknowledges nothing more.
The node then leaves the cluster, and only then exits with an error: until it has left, its memory may hold the last copy of a write.
Writing the log afresh in place was turned down, since the directory may by then be somebody else's.

**Tests.** `TestALogWhoseFilesAreGoneWritesNothingMore` in `internal/storage/wal`, and `TestANodeWhoseDataDirectoryIsDeletedLeavesTheVotersAndStops` in `test/e2e`. The original reproduction passes.
The stories on real small disks now kill each node before they unmount its disk at the end.

**Cost.** Ten listings of a small directory a second. For up to about 100 ms after the deletion the node still acknowledges; it counts as a lost disk from the deletion on.

**Attacked.** One hole, now fixed: a leader whose directory was deleted during an outage of the bucket stepped down at once, nobody could take over, and linearizable reads stopped on every node.
It now stops being ready at once, but leaves only when a probe of the bucket succeeds (`TestReadsGoOnIfTheLeadersDataDirectoryIsDeletedDuringAnOutage`).
No confirmed write was lost when the directory of a lone node, or all three at once, were deleted under load, also during an outage. `Check` never took a log for gone beside
`Prepare` and `Replace` on real files, nor on a full or failing disk (`TestAFullOrFailingDiskIsNotTakenForADeletedLog`).
