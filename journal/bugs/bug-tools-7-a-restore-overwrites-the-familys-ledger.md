# tools-7: A restore from a backup into the old prefix overwrote the family's ledger

**Found by** an independent test of the operator's tools, with real processes.

**How it showed.** A prefix was deleted but for `revisions`, and restored from its backup. Earlier restores then found their ledger gone, and took blocks by chance.

**Cause.** A restore replaced any ledger of another family, and one from a backup always starts a family.

**Fix.** A family's own ledger is never replaced. The new cluster's block lies above all that it has given out, and is added to it.

**Cost.** If the source has a family of its own, the new cluster leaves that one, with a warning: one of the two ties must go.

**Test.** `TestARestoreFromOutsideAFamilyIntoItsFirstPrefixKeepsItWhole` in internal/storage/archive/revisions.
