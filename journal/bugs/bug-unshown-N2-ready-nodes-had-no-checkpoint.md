# unshown-N2: All nodes were ready, and none had a checkpoint

**Found by** reading (K18), and shown by an independent test. Each disk had 210 MiB free. The nodes were replaced in turn, each after `/readyz`. When all were killed and the bucket lost its objects, no key was left.

**Cause.** The checkpoint gave way below 256 MiB, however small it was, and readiness did not look at it.

**Fix.** It now outranks new values. Readiness waits for it, and a disk that cannot keep one is reported as trouble. [1320](../1320-what-readiness-says-of-a-disk.md) has the options and the cost.

**Left of K18.** A disk with under 144 MiB to spare, or one that fails, still has no checkpoint. That raises an alert, and nothing can be kept there.

**Tests.** `TestNodesWhoseValuesHaveFilledTheirDisksKeepTheirKeys` and `TestANodeWithNoRoomForACheckpointSaysSoAndStopsNoRollout` in test/faults, `TestAKeeperSaysWhetherARestartCouldUseItsCheckpoint`, and `TestWhatMakesItUnsafeToRestartTheNextNode`.
