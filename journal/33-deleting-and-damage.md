# Deleting, and living with damage

Nothing here was a contest of numbers. These are the choices, and what the tests showed.

**Garbage is found by listing, not remembered.** The keeper knows what each of its amendments drops, and could delete
just that. But orphans (a dead leader's uploads, a failed snapshot, a put that landed late) need a listing anyway, and
one mechanism is easier to trust than two. It lists only after the head has changed, and at most once in a grace
period, so an idle cluster makes no request (`TestIdleKeeperMakesNoRequests`). Hours of tiny chunks take many seconds
to list, so folding goes on meanwhile.

**The grace period runs on the keeper's clock**, from when it saw the object unnamed. Modification times say when an
object was written, not when it was dropped, and a copy of the bucket renews them. A new leader starts the wait
afresh, so a cluster whose leaders never last five minutes deletes nothing. That is the safe way to be wrong.

**Names are never reused.** A delete can land long after it was sent. If a failed snapshot's parts were deleted and the
retry used the same names, a late delete would hole a live snapshot. Hence the serial.

**The keeper distrusts its holder.** Reading the node's wiring showed that the head it is given after an amendment
could be an older one, if a successor's arrived in between. By that head the index just named is garbage. The lease
guard would have stopped the delete, but the keeper now checks for itself
(`TestKeeperDeletesNothingByAHeadThatLacksItsAmendment`). The first two versions of that test passed with the check
removed, because a further fold replaced the deleted index before the test looked.

**Missing is not the same as gone.** A 404 is answered by reading the head: if that still names the object it is damage,
and otherwise the reader is merely late. Without the distinction a reader either loops on a lost object or cries
wolf at every compaction.

**A lost chunk must not stop the folding**, or the head grows until retention passes it. Nor may it be indexed as if it
were empty: a narrow watcher, going by the key list, would silently skip its changes. It is indexed as unreadable,
and lookups across it are refused.

**The floor never reaches the newest snapshot**, so there is always a second way to restore, for the price of one more
snapshot and the chunks after it.

`TestDamageIsNamedAndNeverGivesAWrongAnswer` spoils every live object in nine ways. Each time a restore and every way of
reading history must give the right answer or name that object, and `cairn verify` must name it and no other.

Not done: nothing scrubs. A flipped bit in an object that the leader has no cause to read is found only by whoever
reads it, or by `cairn verify`.
