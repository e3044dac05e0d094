# K122: revisions after a lost ledger

**Found by** [errands-9](bug-errands-9-verify-passed-a-lost-identity.md), and listed in a review of the known cases. It is issue 75.

**Cause.** A ledger that was begun again gave out blocks from the very range that the lost one had used: up to 2 × 10^12 beyond the cluster's own block.

**Fix, in part.** If the identity says that there was a ledger, the new one starts three large blocks beyond the cluster's revision. That clears the earlier restores of a cluster that has not jumped since, unless they have taken over 2 × 10^12 between them, as 140 would, or one that outgrew its block.
It costs 2 × 10^12 revisions of the 10^14, at each loss.

**What stays open.** After a second loss, or a loss together with the identity, or in a restored cluster whose siblings lie just above it, nothing that is left says what was given out.

| tried or weighed | why not |
|---|---|
| A copy of the counter in the head or the identity | A restore may write only the ledger of a running cluster. The leader could copy it, but only some time after each restore, and the head's format would change. |
| Refuse without `--accept-shared-revisions` | The operator has nothing better to choose. An older version of the object would be worse than none. |
| The backup's `given/` | The cluster does not know where its backups are. |

The other cases of K122 are no defaults: an encrypted cluster that was restored from another endpoint refuses, until it is given that flag.

**Tests,** in internal/storage/archive/revisions. `TestARestoreAfterTheLossOfTheLedgerStartsBeyondTheEarlierOnes` passes. `TestARestoreAfterASecondLossOfTheLedgerStartsBeyondTheEarlierOnes` is marked.
