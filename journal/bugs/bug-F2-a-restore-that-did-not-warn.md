# F2: `cairn restore` left out confirmed writes, and did not warn

**Found by** a tester of the operator's tools, with real processes and no fault.

**How it showed.** A restore with no moment was begun, and the source was stopped cleanly while it worked. About 300 confirmed writes were missing, and the command gave no warning, which the guide says means that none is.
A source that runs without voters never got one.

**Cause.** The command went by a second read of the head, after the restore, and only by its voters.

**Fix.** It is silent only if the head was released and without voters before the restore, and is the same head afterwards.

**Test.** `TestARestoreOfTheLastMomentWarnsUnlessItsSourceWasAtRestThroughout` in test/recovery. Three of its four cases failed before.

**Cost.** One more read of the head. A single node that crashed gets the warning too, though its bucket has everything: nothing shows that it is not running.

**Attacked** at a30f388. The four cases of the tester who found it passed with real processes.
