# drills-4: a full backup never freed what had expired

**Found by** an independent drill with the operator's tools, on v0.5.0.

**How it showed.** On a full disk, runs with a short `--keep` failed and deleted nothing.

**Cause.** Expiry came only after a run had succeeded, or a snapshot had been copied.

**Fix.** It also comes after a put has failed, and a single run then tries again. That is safe because ages count back from the backup's newest snapshot, so one that is stuck does not wear away. The note of the expiry is an empty object, which is put after older notes have been deleted. A store that refuses even that frees nothing.

**Test.** `TestAFollowingCopierMakesRoomInABackupThatIsFull`.
