# drills-4: After a move back, a recovery asked for a key that had been destroyed

**Found by** an independent test of the operator's tools, with real processes. A cluster moved, changed its key, and was copied back over its first home. That still had expired chunks under the old key.

**Cause.** `cairn adopt` checked that the copy had the original's objects, and did not look at its others.

**Fix.** It refuses one that is under a key which the head does not name, before it closes the original.

**Weighed.** To delete such objects, as a leader would later. A refusal destroys nothing. To have the recovery pass over them would let a key that was left out cost history in silence.

**Cost.** One short read of each object that only the copy has, if the cluster is encrypted.

**Test.** `TestACopyIsNotAdoptedWithLeftoversUnderARetiredKey` in internal/storage/archive/identity.
