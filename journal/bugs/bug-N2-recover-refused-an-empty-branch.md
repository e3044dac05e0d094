# N2: `cairn recover` refused the halt that it is advised for

**Found by** a review of the changes to the log, the head and the archive.

**How it showed.** In the story of [N1](bug-N1-a-snapshot-of-the-second-branch.md). A bid had landed on a head that was put back, and the guide says to rebuild the head. The command
refused, since there were two branches, and had the operator move the objects of one out of the prefix, naming one at a time. A wrong choice would have lost confirmed writes.

**Cause.** The winner appends its opening entry, and may upload it, before it has read the records. That branch ends highest, and the true one, which a record shows to be committed, is not on it.

**Fix.** Only where it would refuse, a rebuild tries once more with that entry left out. The entry must be empty, and no head may have named it. What is then kept must pass through
the entry before it and end in that one's epoch. So it has every write of both branches, and is the log of one leader, who cannot have led a copy of the bucket too. All other traces are accounted for as before.

**Tests.** `TestARebuildPassesOverABranchThatHasOnlyItsOpeningEntry` in internal/storage/archive, and N1's, in which `cairn recover` refused before.

**Cost.** Such a rebuild loads the data twice. It still refuses, and names an object of each branch, if the true branch has had a takeover of its own since the older head, or the other has had two.

**Attacked.** In [R1's search](bug-R1-a-head-that-is-put-back.md#the-third-fix) with real processes 176 rebuilds kept every confirmed write. Five refused at first, each with a branch of the deposed leader's beside its successor's.
Beside a second epoch the command may warn that the logs of running nodes are from an earlier loss, though it loses nothing.
