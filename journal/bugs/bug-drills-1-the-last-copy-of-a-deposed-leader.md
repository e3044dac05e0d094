# drills-1: The last copy with the highest number was a deposed leader's

**Found by** an independent test of the operator's tools, with real processes. A leader that was cut off took 60 writes into its log, and its successor confirmed 10. The prefix was then emptied.
The manual said to import the file with the highest revision, which lacked all 10.

**Cause.** Since [tools-4](bug-tools-4-the-last-copy-lacked-confirmed-writes.md) the file holds the whole log. Revisions rank committed states, but logs rank by epoch first.

**Fix.** The number in the name begins with the epoch. It is still one number, so a script that takes the highest takes the right one.

**Weighed.** To leave out the last entries if the node knows of a later epoch. A node that is still cut off does not know.

**Cost.** The number is no longer the revision alone.

**Test.** `TestADeposedLeadersLastCopyHasALowerNumberThanItsSuccessors` in internal/node.
