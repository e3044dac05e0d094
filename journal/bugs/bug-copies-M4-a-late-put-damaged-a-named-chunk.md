# copies-M4: A late put damaged a chunk that the head named

**Found by** an independent test of last copies. Followers ran the same source under the same version string, built with `-tags noasm`, whose compressor gives other bytes. Their puts failed and landed four seconds later, over chunks that the leader had put and named. Each of those was then damaged.

**Cause.** Chunks were put without a condition. That was safe only while two processes that agreed on a *recipe* made the same bytes, and the recipe knew a build only by its version string.
A node that saved its backlog for a recovery could overwrite a named chunk in the same way, with no recipe at all.

**Fix.** A chunk is put only if its name is free. If it is not, the process reads what is there, checks every byte, and names that: a name stands for its records, whatever their layout. So a retry whose first attempt had landed succeeds too.
Only an object that reads as damaged twice, with the same bytes, is replaced. The recipe has lost the build and the size of the blocks, and keeps the format and the encryption key.

A hash of the executable in the recipe was the other option. It would have left the case of the saved backlog, and made followers refuse orders all through an upgrade.

**Tests.** `TestPutsOfOneChunkByDifferentBuildsLeaveItAsItIsNamed`. In `TestAnOrderFailsUnlessTheLeadersBucketHasItsChunk`, a deputy with other blocks now fills its order, so that case has become a leader of v0.5.0, whose own puts have no condition.
The simulation's mistake "a chunk's name ignores what it omits" does no harm by itself any more, and now drops the condition too.
The find's script cannot decide, since it requires that some chunk is overwritten. Without that requirement it passes.

**Cost.** A repeated put that finds its chunk there downloads it once. Encrypted clusters have always put with a condition. Between this release and v0.5.0 no follower uploads for its leader, as between any two releases before.
