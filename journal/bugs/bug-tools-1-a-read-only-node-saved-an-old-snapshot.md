# tools-1: a read-only node that had lost the bucket saved an old snapshot

**Found** by an independent test of the operator's tools.

**How it showed.** The node's gets were denied. `etcdctl snapshot save` there succeeded, with 10 keys of 50. With no fault at all it lacked the last second's writes.

**Cause.** The snapshot was a serializable read, and the manual had made an exception to promise 51 for it.

**Fix.** The node first waits for the proof that `cairn restore` takes, that the bucket has every write confirmed before the call, and then follows the bucket that far. Otherwise it refuses. The exception is gone.

**Cost.** It takes a few seconds more. On a copy, or a crashed cluster's bucket, it takes a restore with `--accept-loss` first.

**Test.** `TestAReadOnlyNodeSavesEveryConfirmedWriteOrNoSnapshot` in test/recovery.
