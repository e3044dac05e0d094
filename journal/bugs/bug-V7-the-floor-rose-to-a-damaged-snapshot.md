# V7: The floor rose to a damaged snapshot

**How it showed.** The keeper answered a damaged snapshot with a new one, and later raised the floor to the damaged one. No moment between the two could then be restored.

**Cause.** The damaged one stayed in the head, and raising the floor knew nothing of damage.

**Fix.** The keeper remembers which snapshots were reported, and not only the last position. It never raises the floor to one, and drops each from the head
as soon as the newest is sound, so the next leader need not know. Damage that nobody has met is still not known: `cairn verify` finds it.

**Test.** `TestTheFloorDoesNotRiseToASnapshotThatIsKnownToBeDamaged` in `internal/storage/archive`, also for a snapshot that is not the newest, and across a takeover.
The original reproduction passes.

**Cost.** The floor waits for the next sound snapshot, so the bucket keeps more for that long.

**Attacked.** The change was read, and nothing found. Its test fails without the fix, and passed five times under the race detector on two busy cores.

**Damage that nobody had met** still let the floor rise, and a moment that could be restored no longer could be. The keeper now reads every object of a snapshot, and checks every section, before it raises the floor to it.
A damaged one is reported like any other, passed over and dropped. The reading is spread over the keeper's steps as the writing was, and rests while the flush is behind.
It stays with its snapshot though a newer one comes of age, and a process that leads again goes on where it was, or the floor might never rise.

These failed before: `TestTheFloorDoesNotRiseToADamagedSnapshotThatNobodyHasRead` and `TestTheFloorPassesOverASnapshotWhicheverOfItsObjectsIsDamaged`.
`TestTheFloorRisesThoughNoEpochLastsForTheReadingOfItsSnapshot` covers takeovers.

The leader downloads one snapshot for each rise of the floor, which comes up to 128 steps later. Damage to an object after it has been read is damage to the snapshot at the floor, which has no older one to fall back on.

**Attacked with real processes.** Nothing broke. Under load and 18 kills of the leader, 28 of 60 snapshots of up to 41 parts were spoilt unseen. The floor rose 30 times, and never to one of those.
