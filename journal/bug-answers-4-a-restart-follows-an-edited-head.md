# answers-4: A node that restarts follows a head that was edited to name the old key

**Found by** an independent test of [H6](bug-moving-H6-nodes-wrote-under-a-dropped-key.md)'s fix, with real processes.

**Open.** It takes a writer to the bucket, and a restart after a change of key has ended, while the old key is still in the file. New writes are then under the old key until the leader changes it again.

**Cause.** Only memory knows that a key has been replaced.

**What failed.** A node whose disk was under its file's first key counted the others as replaced. That caused [keys-2](bug-keys-2-after-a-change-of-key-nodes-save-no-log.md), which was worse, and was undone. With today's disks two runs look alike to a node whose file is X, Y, whose disk is under X, and who reads a later head under Y:
the cluster changed from Y to X and the head was edited, or it changed from X to Y while the node was away.

**Left to try.** The disk could record the keys that it has seen replaced, with the counter of that head.

**Test.** `TestANodeThatRestartsDoesNotFollowAHeadThatWasEditedToNameTheOldKey` in test/recovery, which is expected to fail.
