# F79: A chunk that was put back stayed damaged, if it had been indexed while it was away

**Found by** a tester of the core, with real processes.

**How it showed.** A recent chunk was deleted, the leader was restarted, and the new one indexed it as unreadable. The operator put it back. Two minutes later reads and watches of its revisions still failed on every node,
and `cairn verify` blamed the index. The guide says that nodes notice a repair within a minute. No answer was wrong. A chunk that was put back with its index took 343 s to be noticed.

**Cause.** Readers believe the index, and never look at such a chunk again. The keeper looked only for the chunk that ends a gap, and only when it listed for garbage, which an idle cluster never does.

**Fix.** While the indexes have a gap or an unreadable chunk above the floor, the keeper lists the chunks every 20 s. It rebuilds the indexes if one of those can be read.

**Test.** `TestAChunkThatIsPutBackIsReadAgainWithinAMinuteThoughItWasIndexedAsUnreadable` in internal/storage/archive, with and without a lost index. It failed before.

**Cost.** Those listings, for as long as such damage lasts.

**Attacked** at e13a727, with real processes. The first case now heals on every node. A chunk that was put back with its index, 20 s after a rebuild, could be read after 101 s in an idle cluster and 102 s in a busy one, which is more than the guide's minute.
By reading, the pause between rebuilds and a node's next try each take up to a minute.

**A second fix.** A tester, with real processes, put back a chunk just after the indexes had been rebuilt without it, and waited 102 s. The keeper paused for a minute between rebuilds, and nodes looked once a minute.
A repair now skips that pause, and nodes look every 20 s: `TestAChunkThatIsPutBackJustAfterARebuildDoesNotWaitForThePauseBetweenRebuilds`.

**Attacked** again at 227ea6e, with real processes. The same repair could be read on every node after 20 s in a busy cluster and 25 s in an idle one, and `cairn verify` passed.
