# tools-6: `cairn verify` exited with 0 on a prefix that was emptied as it ran

**Found by** a second independent test of the operator's tools.

**How it showed.** It found no object sound, and said that 328 had been deleted by the cluster.

**Cause.** A missing head counted as one that no longer named the object, as in [operator-G10](bug-operator-G10-a-restore-makes-an-empty-cluster.md).

**Fix.** That is an error. The command also reads the head again at its end, and fails unless that is the cluster's newest. It costs a few requests.

**Test.** `TestAMissingHeadIsNeitherAnEmptyStateNorADeletion` in `internal/storage/archive`.
