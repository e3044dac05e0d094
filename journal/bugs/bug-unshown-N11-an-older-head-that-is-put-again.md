# unshown-N11: A leader that was away went on from an older head that had been put again

It is K15, known issue 15. This page also has K103, K104 and K105.

**Who found it.** The second reading of [known-N13](bug-known-N13-a-rollback-with-the-records.md), and then an independent test with real processes.

**How it showed.** The leader was paused and cut off. The others confirmed five writes, and were killed before any chunk was uploaded. `head` and `nodes/` were put again from older copies. The old leader woke, found its own head, and used the five revisions again.

**Cause.** Every object had the bytes that the leader expected. Only their times were new, and nothing looked at those.

**Fix** (`node/putagain.go`). A node notes when it first knew each head, and already has a reading of the store's clock. A leader with voters that reads its own head a second or more later also lists it.
If the store dates it later than the node has known it, it was stored again. That is harmless if the voters still confirm a read, as when a bucket is encrypted anew. If they do not within three seconds, the node starts over.
The next process is no leader and no voter, so it waits for the voters or for `cairn recover`. No rule of the protocol changed: the driver only withholds a head, or ends a process, and either is always safe.

**Options.** Listing the head after each put needs no clock, but adds a request to every flush. Halting was the first idea, but a halted node cannot seal, so a false alarm would have needed an operator. An object for each epoch, put before its winner serves,
would also cover a cluster without voters. It adds a trip to every takeover, and whoever puts a prefix back with a tool that deletes removes it too.

**Test.** `TestALeaderWithoutItsVotersDoesNotGoOnFromAHeadThatWasStoredAgain` in internal/node. The original script passes.

The first form went by the head alone, and failed `TestTheHeadOfARecoveryOfVotersIsRefusedOnceALeaderHasSleptThroughItsUndoing`, where only the head is put again and the leader must go on. That test was wrongly changed at first, and is as it was again.
Records that were left alone tell of any successor, so the leader now also lists those. It asks its voters only if one is missing, or has a time nearer to the head's new time than to its old. Records that were put back long before the head escape that.

**Cost.** One listing, at most once a second, when a leader reads a head that has stood for a second. That is after a pause, or when an idle leader loses its voters. If the store's clock jumps ahead just before a put and the leader then loses its voters, it waits for them, where it would have gone on alone.

**Still open,** as known issue 15.

- Without voters nobody can say whether the head that was stored again is the newest, and the manual promises that the nodes go on when that is put back. `TestALeaderWithoutVotersServesNothingOnAHeadThatIsPutAgainWithTheRecords` is marked.
- A put of the leader's that was already on its way can land on the older head, which then has that put's time. And a bucket that refuses the listing is taken at its word.
- K103 and K104 are a recovery that is undone, and then a node that *starts*. It has no earlier time to compare with. The head's own stamp is no substitute: an old head with a new time is also what a rightful repair leaves.
  A recovery could leave an object that names the head it replaced. That would stop the nodes after a recovery that was undone on purpose, which they go on from today. It was not built.
- K105 is a bid that was held up, and lands on the older head. The bid overwrites the only time that could tell.
