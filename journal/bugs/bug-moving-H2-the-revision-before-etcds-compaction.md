# moving-H2: After a live import, `cairn undo` deleted a key that it should have put back

**Found by** an independent test of moving in and of encryption.

**How it showed.** etcd had been compacted at revision 6. An undo to revision 5 deleted a key that revision 6 had changed, and exited with 0.

**Cause.** An import starts from what etcd has left of the revision before its compaction, so that a watch can start at the compaction itself. That state lacks every key which the next revision changed.

**Fix.** Whatever reads a past moment refuses that state, and so does `cairn inspect snapshot`. etcd had dropped those values, so nothing can give them back. It costs nothing.

**Test.** `TestTheRevisionBeforeEtcdsCompactionIsNotRestored` in `internal/storage/archive`.
