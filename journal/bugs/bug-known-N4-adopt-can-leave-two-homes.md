# known-N4: `cairn adopt` could leave two live clusters

**Found by** a reading of [the design's own page](../471-adopting-closes-the-original.md). The last two cases came from a tester's reading of the code.

| how it showed | fix |
|---|---|
| A node started on the original between the check and the closing. | The closing is [a conditional put of the head](bug-stores-L3-a-closed-original-goes-on-serving.md), so either it or the bid loses. |
| The original was in another store, or took other credentials. The command said so, and exited with 0. | It refuses without `--assume-no-original`. The identity [lists the endpoints](bug-known-X10-an-exact-clone.md), so a copy that was put back in place needs no flag. |
| A copy was made in the second in which the identity was written. | At another endpoint it is refused as a clone. |
| Two copies with one name, in two stores, were both adopted from one original. | The closing names the endpoint too. |
| `--from` named another copy, which counted as closed. | It is refused. |

Each closing changes the head's bytes, and a head is opened over the ETag from before the other was closed. So of a move and its undoing that race, one fails.

**What is left.** A copy made under v0.2.0 has no identity, and nothing in it names a place. To a node it is the same as that cluster's own bucket on the day of the upgrade.
`cairn adopt --from` tells the two apart, and closes the original.

**Cost.** A runbook that adopts a copy in another store must give `--from` or the flag. So must one that puts back a copy whose identity lists no endpoints.

**Tests** in internal/storage/archive/identity: `TestABidThatWasOnItsWayLosesToTheClosingOrStopsIt`, `TestACopyIsNotAdoptedUnlessItsOriginalIsClosedOrGoneOrGivenUp`,
`TestASecondCopyIsNotAdoptedOnceTheClusterHasMovedToTheFirst` and `TestOfAMoveAndItsUndoingThatRaceOneFails`.
