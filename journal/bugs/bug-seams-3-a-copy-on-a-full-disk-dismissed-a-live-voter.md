# seams-3: a process on a copy of a voter's disk dismissed that voter, which gave stale reads

**Found by** an independent test of the fix for [unshown-N9](bug-unshown-N9-a-restart-during-a-takeover.md), which had caused it. No release has it.

**How it showed.** During a takeover, the old leader and a voter were cut off together. A node of that voter's name started on a copy of its disk whose volume was full, and was restarted with room. The winner then served, while the old leader answered reads from the past for 10 s. It repeated in five runs.

**Cause.** The proof that a voter had exited took two files: the stamp named a lock, and the manifest's last process was taken to have left it. A process on a full disk cannot add itself to the manifest, but can overwrite the stamp.
We had thought of this very case, and passed it over as too unlikely to arrange.

**Fix.** The stamp is the lock and the incarnation together, so it says by itself who left it. To stamp only once the manifest has the process would also have worked, but would still have rested on the order of two files.

**Test.** `TestAProcessOnACopyOfAVotersDiskDismissesNobody` has the full disk now, and failed before. It catches a stamp without the incarnation.

**Cost.** v0.5.0 and this build do not know each other's stamps. So if all voters crash and come back with the other build, they wait 1.35 s, as they do after a power cut.
