# tools-8: After `cairn recover` on a bucket of v0.2.0, the first node's flag set `--replicas`

**Found by** an independent test of the operator's tools, with real processes.

**How it showed.** A cluster of three was recovered before its upgrade had had a leader. One node with `--replicas 1` made that the cluster's setting.

**Cause.** A head with no holder and no settings passed for one that a command had made from nothing.

**Fix.** A head that was recovered from a sound one keeps its figure. It costs nothing.

**Test.** `TestTheFirstNodeAfterARecoveryOfAnOlderFormatDoesNotSetTheReplicas` in test/sim.
