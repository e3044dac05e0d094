# operator-G1: the backup deleted the only way around a damaged snapshot

**Found by** an independent test of the operator's tools, on v0.5.0.

**How it showed.** One bit of an older snapshot in the backup was changed. A revision that was 15 s old could still be restored, by the snapshot before. `cairn backup --keep 42s` then deleted that one, and exited with 0. The revision was lost.

**Cause.** `Copier.Expire` chose the new floor by age alone. It also counted a damaged snapshot as one of the two copies that it keeps.

**Fix.** The floor's snapshot is read whole just before the floor rises to it, and damaged ones are passed over. [Page 1360](../1360-what-a-backup-may-delete.md) has the rule and the cost. To look only at the damage that is known would not do, since a run reads only a sample of a large backup.

**Tests,** in internal/tool/backup/expiry_test.go: `TestNoExpiryCostsARetainedRevisionWhateverRotsAndHoweverTheClocksJump`, which is generated, `TestTheFloorWaitsBeforeADamagedSnapshotAndThenPassesIt` and `TestAKnownDamagedSnapshotIsNotOneOfTheTwoThatAreKept`. All three failed before the fix.
