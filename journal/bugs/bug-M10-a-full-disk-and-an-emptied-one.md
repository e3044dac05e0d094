# M10: The simulation emptied one voter's disk while another's had been full from its start

**Found by** the simulation, with seed 69060448.

**How it showed.** a's disk was full from its start, so it never recorded the process that was made a voter. All three nodes lost power, and c came back with an emptied disk.
Only b could vouch for its log, where two must. The cluster waited for `cairn recover`, and the run failed for want of progress.

**Cause.** The simulation loses fewer than a quorum of disks at a time, but did not count a's. To a takeover, a disk that does not remember its voter is just like one that was emptied.

**Fix.** A voter that ends before its disk has had room to record it counts as one that lost its disk (614421a). The seed fails before that, and passes since. Nothing changes in the product.

**A second reader's verdict.** The refusal is within the promises. a had failed, and had never been ready, when c's disk went: that is two of three at once. Nothing shows that a acknowledged nothing,
so the cluster stops rather than guess, as promise 37 says.

No check is weaker within the promises. The count decides whether another disk may be lost, and whether a run that loses disks recklessly must recover. Any other run must still recover, however many disks were full.
What is no longer tried is that the cluster stays safe when such a voter and an emptied one meet, but for the reckless runs.

But the seed also shows a bug, which the change does not mend: a should not have been made a voter. With two such nodes the cluster stops though no disk is lost. That is [F56](bug-F56-voters-with-full-disks.md).

**Undone.** Since F56's fix no such node is made a voter, so the simulation counts lost disks as it did before, and fails a run in which one is. Seed 69060448 passes.
