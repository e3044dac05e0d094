# V7: The floor rose to a damaged snapshot

**How it showed.** The keeper answered a damaged snapshot with a new one, and later raised the floor to the damaged one. No moment between the two could then be restored.

**Cause.** The damaged one stayed in the head, and raising the floor knew nothing of damage.

**Fix.** The keeper remembers which snapshots were reported, and not only the last position. It never raises the floor to one, and drops each from the head
as soon as the newest is sound, so the next leader need not know. Damage that nobody has met is still not known: `cairn verify` finds it.

**Test.** `TestTheFloorDoesNotRiseToASnapshotThatIsKnownToBeDamaged` in `internal/archive`, also for a snapshot that is not the newest, and across a takeover.
The original reproduction passes.

**Cost.** The floor waits for the next sound snapshot, so the bucket keeps more for that long.

**Attacked.** The change was read, and nothing found. Its test fails without the fix, and passed five times under the race detector on two busy cores.

**Still open.** `TestTheFloorDoesNotRiseToADamagedSnapshotThatNobodyHasRead` shows damage that no node has met: a moment that could be restored no longer can be. It is marked as expected to fail.
No fix was tried. The keeper would have to read a snapshot before it raises the floor to it.
