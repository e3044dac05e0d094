# later-3, later-4: After a recovery during a change of key, no node started

**Found by** an independent test of the fixes of [answers-4](bug-answers-4-a-restart-follows-an-edited-head.md) and [copies-8](bug-copies-holes-in-the-fixes-of-copies-and-keys.md), with real processes.

| id | cause | fix |
|---|---|---|
| later-3 | Before the rewrite no object is under the new key, so the recovery named the old one. The disks recalled that as replaced. | A disk records a key only once the head has dropped it. |
| later-4 | The recovery took the key of the furthest chunk, which is rewritten last. | It [goes by its file's order](bug-last-2-a-recovery-names-a-retired-key.md) again. |

**Cost.** A node that restarts before a change has ended follows a head that names the old key, which is still needed then.

**Tests.** `TestAKeyIsRecalledAsReplacedOnlyOnceItsChangeHasEnded` in internal/format/crypt, and `TestARecoveryInTheMiddleOfARewriteKeepsTheNewKeyFirst` in internal/storage/archive.
