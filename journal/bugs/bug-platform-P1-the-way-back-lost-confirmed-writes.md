# platform-P1: The upgrade's way back lost confirmed writes after a crash

**Who found it.** An independent test of the manual's procedures.

**How it showed.** The power failed while two of three machines had the new binary. The mixed cluster could not take over, and the operator went back as the manual said: stop the
upgraded nodes, empty their directories, start the old binary. The last five writes had been only on those two disks.

**Cause.** Opening the log stored its manifest as version 5 at once, so the old release refused the directory, and emptying it was the only way back.

**Fix.** Versions 4 and 5 have the same files, and differ only in what an entry may hold. So a log keeps version 4 until it is given an entry that it did not have, which no node is before a takeover.
The manifest is stored as version 5 before that entry is written. The manual now says to keep the directories, and `/readyz` says that the missing voter may run the earlier release.

**Other options.** A mixed cluster could come back by itself if the new nodes took the old node's saved log for its seal. That is a new rule for closing an epoch, for one upgrade, and it would convert the
bucket at a moment that the operator did not choose. It would also leave the way back as dangerous as it was.

**What remains.** A directory that v0.5.0 has opened is of version 5 already. An upgraded node that waits for a lease saves its log in format 12, which v0.4.0's `cairn recover` asks to have moved away.
That now costs nothing, since the same disks save their logs again under the old binary.

**Tests.** `TestALogKeepsItsEarlierVersionUntilItIsGivenANewEntry` in internal/storage/wal, and `TestTheWayBackKeepsWhatWasConfirmedBeforeACrash` in test/upgrade, with v0.2.0 and v0.4.0 themselves.
`TestUpgradedNodesStandByAndTakeOverFromTheLastOldOne` now goes back without emptying the disk. The original script keeps 5 of 5. A run of it with a backlog of 40 files on each disk kept those too, and v0.4.0's `cairn verify` passed.

**Cost.** One more write of the manifest, before the first append after an upgrade from v0.4.0 or earlier.
