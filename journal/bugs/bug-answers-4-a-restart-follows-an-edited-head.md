# answers-4: A node that restarts follows a head that was edited to name the old key

**Found by** an independent test of [H6](bug-moving-H6-nodes-wrote-under-a-dropped-key.md)'s fix, with real processes.

**How it showed.** It takes a writer to the bucket, and a restart after a change of key has ended, while the old key is still in the file. New writes are then under the old key until the leader changes it again.

**Cause.** Only memory knows that a key has been replaced.

**What failed.** A node whose disk was under its file's first key counted the others as replaced. That caused [keys-2](bug-keys-2-after-a-change-of-key-nodes-save-no-log.md), which was worse, and was undone. Without a record of the change two runs look alike to a node whose file is X, Y, whose disk is under X, and who reads a later head under Y:
the cluster changed from Y to X and the head was edited, or it changed from X to Y while the node was away.

**Fix.** The disk records the keys that its node has seen replaced, in `replaced-keys`, so nothing is guessed. They count only against a head that passes the disk's mark. An older one is still called rolled back, and the log is saved, under the present key: so the head that a recovery makes names that key too.

**Cost.** If the cluster changes back to the old key while a node is away, that node starts only once the key is first in its file, and says so.

A node with an empty disk cannot tell an edited head from one whose change has yet to begin, for as long as the old key is in its file.

**Test.** `TestANodeThatRestartsDoesNotFollowAHeadThatWasEditedToNameTheOldKey` in test/recovery, which was marked. Those of keys-2 still pass.
