# last-2: after an old chunk is put back, a recovery names a retired key first (open)

**Found by** an independent test of [later-3's fix](bug-later-3-a-recovery-during-a-change-of-key.md), which caused it.

**How it shows.** A change of key has ended, and the file still has both keys. The nodes stop cleanly, the head is lost, and a chunk is put back from before the change. `cairn recover` succeeds, and every node refuses its head. Nothing is lost.

**Cause.** With no saved log, the recovery takes the key of the object that was put last.

**Left to try.** To prefer the file's first key if either that object or the furthest in the history is under it. The fix stays, since later-3 and later-4 needed no object to be put back.

**Test.** `TestARecoveryKeepsTheNewKeyFirstThoughAnOldChunkWasPutBack` in internal/storage/archive is marked.
