# moves-7, moves-4: A node waited at a new endpoint while a takeover or a recovery needed it

**Found by** an independent test of [X10](bug-known-X10-an-exact-clone.md)'s fix, with real processes. That fix had caused it.

**How it showed.** After a crash, the store came back at a new address. The only survivor waited there, saved no log, and `cairn recover` offered to give it up: ten confirmed writes were lost.
And a crash during a rolling upgrade locked out two voters whose endpoints had not been noted yet.

**Cause.** A node was admitted by a leader's put, and here there could be no leader without it.

**Fix.** A node that has this cluster's disk is admitted at any endpoint, unless its record shows that it has left with nothing that the bucket lacks.

**What failed.** A field in the record that said whether the node had brought its endpoint mended the upgrade, but not the recovery. Nor would a check of the recovery's own endpoint, since the node's may be another.

**Cost.** A clone of a running cluster's store that comes with its nodes' disks is served again, as it was before that fix.

**Test.** `TestANodeWhoseDiskMayBeNeededIsAdmittedThoughNobodyLeads` in internal/storage/archive/identity.
