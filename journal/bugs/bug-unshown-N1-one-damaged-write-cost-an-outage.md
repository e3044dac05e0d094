# unshown-N1: One damaged write cost the rest of an outage

**Found by** an independent test of the known bugs. It is K108. One write had a flipped bit in the backlog of each of three nodes. The bucket came back and never got the 800 writes after it. After a restart, `cairn recover --accept-loss` left 260 of 1,080.

**Cause.** There were three. Uploads waited for ever behind a file that no node could mend. A start gave up the whole backlog for one bad file. And a recovery stopped at the first hole.

**Fix.** [Page 1300](../1300-a-hole-in-the-backlog.md) has the design, the options and the figures. The leader names a gap and takes a snapshot past it. A start keeps a damaged file in its place, and its checkpoint leads past it. A node also looks for a copy in its own memory, and does not exit with 0 while it knows of such a file.
A recovery that accepts the loss skips the entries that are sound on no disk, and keeps the later ones, unless the head is lost too.

**Tests.** `TestAFileThatIsDamagedOnEveryNodeCostsOnlyItsOwnHistory`, `TestAFileThatIsDamagedAtAStartIsMendedAndCostsNothing` and `TestALeaderPassesOverADamagedFileOnlyOnceNoNodeCanHaveACopy` in package archive, `TestARecoveryKeepsTheSoundWritesAfterAHoleInEveryDisk`, `TestACheckpointLeadsPastADamagedFileOfTheBacklog`, `TestNodesThatAllStartWithADamagedFileMendEachOther` in test/sim, and `TestWritesThatAreDamagedInEveryBacklogCostNoKeyAfterACrash` in test/recovery.

`TestADamagedOrMissingSpilledChunkIsFound` required that a start refuse any damaged file. `TestASpillWhoseFilesCannotBePutInARowIsRefused` has the cases that it still refuses, and the second test above requires that it finds the others.
The recovery's tests of the remains now plant a stray file, so that a start still makes remains of their backlogs.

**Cost.** No format or message changes. The history in the lost file cannot be read or watched, and `cairn verify` says so until it has expired.
