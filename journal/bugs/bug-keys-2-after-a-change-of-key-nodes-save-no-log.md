# keys-2: Under a head from before a change of key, nodes that started saved no log

**Found by** an independent test of the fixes for keys, moves and undo, with real processes.

**How it showed.** The bucket was put back to before a change of key. Each node exited with "wrong encryption key", so the recovery had no logs, and nobody was told of the rollback. A node with a disk from before a change, and the old key first in its file, did not start either.

**Cause.** The attempt at [answers-4](bug-answers-4-a-restart-follows-an-edited-head.md) guessed from the disk's key and the file's order which keys had been replaced.

**Fix.** That attempt is undone. Excusing heads that are older than the disk's mark would have mended only the first case.

**Cost.** answers-4 is open again. Its unit test asserted the guess, and has given way to one with a real node.

**Tests.** `TestANodeThatStillHasTheOldKeySavesItsLogUnderAHeadFromBeforeTheChange` in test/recovery, and `TestANodeThatStartsReadsAHeadUnderAnyKeyOfItsFile` in internal/format/crypt.
