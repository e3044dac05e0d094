# seams-4: the bidder's restart during a takeover stops the cluster (open)

**Found by** an independent test of the fix for [unshown-N9](bug-unshown-N9-a-restart-during-a-takeover.md). v0.5.0 has it too.

**How it shows.** The leader dies for good, and the voter that has bid is killed and started with its disk. Its bid lands. There is no write until the dead node returns.

**Cause.** The new epoch has the same voters, and must be sealed by two of them. One is dead, and a restarted process cannot vouch for its voter's log. To the rules, two of three voters have failed together.

**Not tried.** The other voter knows that it never followed that epoch, but not that the old leader did not. No safe rule has been found. `--trust-disks` avoids it.

**Test.** `TestATakeoverEndsThoughItsBidderRestarts` is marked.
