# keys-5: Back from a move whose new store had failed, restores and recoveries were refused

**Found by** an independent test of the fixes for keys, moves and undo, with real processes.

**How it showed.** After `cairn adopt --assume-no-original` at the old prefix the cluster served, but asked the lost store for every block of revisions.

**Cause.** [moves-5](bug-moves-5-a-move-splits-the-ledger.md)'s fix brought the ledger back only as it closed an original.

**Fix.** An adoption that closes nothing takes the ledger back, if it went where the cluster went. The family stays the same, so earlier restores still come here.

**Cost.** What the lost store gave out is unknown. The ledger goes on from a random place at least 2 * 10^12 ahead, and the command warns of it.

**Test.** `TestAClusterThatComesBackFromALostHomeTakesUpItsLedgerFarAhead` in internal/storage/archive/identity.
