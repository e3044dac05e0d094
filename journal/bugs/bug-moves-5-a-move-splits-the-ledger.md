# moves-5: After a move, one family had two ledgers, which gave out the same block

**Found by** an independent test of [N3](bug-known-N3-one-error-leaves-the-family.md)'s fix, with real processes.

**How it showed.** A restore of the moved cluster, and one of an earlier restore, shared nearly all of their blocks, with no warning.

**Cause.** The ledger was copied with the other objects, and the earlier restore still asked the old one.

**Fix.** As it closes the original, `cairn adopt` writes the new URL in the old ledger, and carries its count over. Whoever asks there is sent on.

**Cost.** Earlier restores need to reach both prefixes. The ledger has a new field, which an earlier release ignores.

**Test.** `TestAFamilyKeepsOneLedgerThroughMovesAndTheirUndoing` in internal/storage/archive/identity.
