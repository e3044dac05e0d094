# last-2: After an old chunk was put back, a recovery named a retired key first

**Found by** an independent test of [later-4's first fix](bug-later-3-a-recovery-during-a-change-of-key.md), which caused it.

**How it showed.** A change of key has ended, and the file still has both keys. The nodes stop cleanly, the head is lost, and a chunk is put back from before the change. `cairn recover` succeeded, and every node refused its head. Nothing was lost.

**Cause.** Since [copies-8](bug-copies-holes-in-the-fixes-of-copies-and-keys.md) the recovery guessed the newest key from the objects, so as to forgive a file in the wrong order. Each guess overruled a file in the right one.

| what failed | why |
|---|---|
| the key of the object that is furthest in the history | A change rewrites that one last (later-4). |
| the key of the object that was put last | So is whatever an operator puts back (last-2). |

**Fix.** The guessing is deleted. The file's order decides among the keys that the cluster has used, as in 13136ef0.
A record's signature counts as a use of the file's first key. Without that a recovery early in a change undid it, and a node that had slept exited as it woke.

For copies-8 a saved log states which keys its node has retired. The recovery refuses to go on under one of those, and changes nothing.

**Weighed.** To pass over such a key: whoever can write to the bucket would then choose the key. To take the file's first key even if nobody has used it: a change would begin before every node has it.

**Cost.** A recovery with a file in the wrong order must be run again. If no node has saved a log it is not refused, and the nodes then say which key they refuse: move the head out of the prefix, and recover with their file.

**A lead that did not show.** A node that is down while the key is changed back still counts the present one as retired. With real processes its saved log did not block the recovery: only a log that is up to date counts.

**Tests.** `TestARecoveryKeepsTheNewKeyFirstThoughAnOldChunkWasPutBack` and `TestARecoveryGoesOnWithAChangeOfKeyOnlyIfSomeNodeHadBegunIt` in internal/storage/archive.
`TestARecoveryRefusesAFileThatHasARetiredKeyFirst` in test/recovery replaces one that expected the guess. It requires the refusal, and then all that the other did.
