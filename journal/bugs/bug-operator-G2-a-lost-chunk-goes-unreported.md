# operator-G2: a backup that had lost a chunk said nothing

**Found by** an independent test of the operator's tools, on v0.5.0.

**How it showed.** An older chunk was deleted after the source had dropped it. A run exited with 0, and `--follow` counted no damaged object. Only `cairn verify` told.

**Cause.** The copier counted only what it had read and found damaged. It never compared its listing with the notes under `reached/`, and forgot a lost chunk at its next listing.

**Fix.** `remainingDamage` gives both the metric and a run's findings. It adds the breaks that `verify` finds, by the same function, and the snapshots that have lost an object or their description. A single run now fails over any damage that remains, where it warned.

**Cost.** A scheduled job fails until the damage expires, though it goes on copying. Each scrape walks the catalog's chunks, in memory.

**Test.** `TestARunAndVerifyAgreeOnAnyObjectThatIsLostOrDamagedForGood` removes and damages each object in turn.
