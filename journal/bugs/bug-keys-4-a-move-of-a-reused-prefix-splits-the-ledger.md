# keys-4: A move out of a prefix that was used again gave a family's ledger two homes

**Found by** an independent test of the fixes for keys, moves and undo, with real processes.

**How it showed.** A cluster moved from a to b, was restored into a, and that restore moved to c. Restores of b and of c then shared revisions.

**Cause.** A move took any ledger without `home` for the family's, even one that only sent others on.

**Fix.** A move redirects only a ledger that is the family's, and the new one gives out blocks only if the old one points at it.

**Cost.** None.

**Tests.** `TestAClusterInAPrefixThatTheFamilysLedgerHasLeftMovesWithoutIt` in internal/storage/archive/identity. The tests of moves there also repeat puts of the ledger, and `TestACopyThatLacksTheLedgerOrHasAnOldOneGetsTheOriginals` covers a copy that is not whole in that respect.
