# operator-G5: `cairn undo` stopped for good at a value of over 2 MiB, or under a low `--max-txn-ops`

**Found by** an independent test of the operator's tools.

**How it showed.** It failed at the same batch on every run, and put no later key back.

**Cause.** etcd's client sends at most 2 MiB unless told otherwise. And the undo did not know the errors for too many operations, or for a message that gRPC refuses, so it neither halved the batch nor skipped the key.

**Fix.** The client has no limit of its own, and both errors halve the batch. A single key that is still refused is named and left. It costs nothing.

**Test.** `TestUndoTakesLargeValuesAndKeepsWithinALowLimitOnOperations` in `test/recovery`.
