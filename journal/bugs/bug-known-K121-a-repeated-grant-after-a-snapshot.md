# K121: a repeated grant is told that it has a lease which another request made (open)

**Found by** reading [961](../961-a-spare-lease-id.md).

**How it showed.** A grant's answer is lost, and its lease ends. Someone grants that very id, which the node had chosen, with the same TTL. The node loads a snapshot, and then gets the repeat.

**Cause.** A snapshot lacks the note of which request made a lease.

**Options and wrong guesses.** A refusal was built: the node says `applied at revision N` whenever it lacks the note, as it does for an id that the caller chose. It passes the new test, and fails `TestAStateThatWasLoadedDoesNotGuessWhoseLeaseItHas`, since every honest repeat after a restart then loses its lease. That trades an ordinary fault for a case that takes an attacker, so it was not kept. The receipts cannot rebuild the note, because that of the second grant does not name its lease.

**What is left.** To store the note, which changes the formats of the bucket and the checkpoint. The harm is small: the repeat gets just what the first answer would have said had it been that slow, and the TTL is true of the lease that has the id.

**Tests.** `TestARepeatedGrantIsNotGivenAnothersLeaseByANodeThatHasLoadedASnapshot` in internal/server/etcdapi is marked.
