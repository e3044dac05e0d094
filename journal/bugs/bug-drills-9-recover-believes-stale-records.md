# drills-9: `cairn recover` believed records that had been put back

**Found by** an independent test of the operator's tools.

**How it showed.** A copy of the stopped cluster was put back over a crashed one, and the head was moved out. One node saved its log, which lacked the last write. With no `--give-up` the command succeeded, and the write on the other two disks was lost. It skipped the wait for the outage lease too, so they could have gone on confirming writes.

**Cause.** A record's `left` was believed, though the saved log showed a later epoch.

**Fix.** No `left` is believed from before a head that the records have missed. [Page 1400](../1400-a-mark-names-the-voters.md) has the rule, the options and the cost.

**Test.** `TestARebuildAsksForEveryVoterWhateverHasBecomeOfTheRecords`, which fails without the fix.
