# moving-H6: nodes wrote new data under a key that was dropped

**Found by** an independent test of imports and encryption. After a whole change of key, the head was edited to name the old one. The nodes encrypted new writes under it, though no file had it.

**Cause.** A process kept every key that its file had ever had, so that a bad edit would not stop it, and took any of them from a head. It also decrypted what was forged under such a key. A peer that had joined with it stayed connected.

**Fix.** A key is forgotten once it has left both the file and the head. One that has been replaced encrypts again only if it is first in the file, so a head cannot go back between steps 3 and 4 of a change either. Each connection between peers checks its proof once a second.

Forgetting at once would have been wrong for a new key: the old file may be put back just as the leader names the new one. So a key that was offered and never used is kept for a minute.
A head older than the newest one seen is not judged by its keys. Otherwise a head that was put back from before a change would be called a wrong key, and no node would halt and save its log.

That holds only in memory: see [answers-4](bug-answers-4-a-restart-follows-an-edited-head.md).

**Cost.** A running node takes no writes under such a head, and says that it waits for the bucket. A stream that is older than the new key is dialled again when the old key goes.

**Tests.** `TestNoHeadBringsBackAKeyThatTheOperatorHasDoneWith`, `TestAPeerIsShutOutOnceTheOnlyKeyThatItHasIsDropped`.
