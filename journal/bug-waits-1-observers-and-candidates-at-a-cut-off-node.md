# waits-1: a node that was cut off kept its observers and candidates waiting

**Found by** a reading of the code, and then run with real processes.

**How it showed.** A follower was cut off from the others, and the winner of an election resigned. For the 40 s of the cut its `Observe` stayed open and silent, and its `Campaign` was not told that it had won.
Nobody else can win while that candidate renews its lease at another node.

**Cause.** A node that is left behind ends its watch streams. These calls watch inside the node, where nothing ended them.

**Fix.** Once a node has been left behind for as long as it would hold a write, 20 s, it ends each `Observe`, `Lock` and `Campaign` with `Unavailable`. It goes on trying to delete a waiter's key, until that works or the key has changed. A caller that asks again elsewhere before then keeps its place.

**What failed.** At first it tried that deletion only once. An independent test (paths-2) showed that the waiter's key then blocked the lock long after the cut had healed.

**Turned down.** To end them with the watches, after 300 ms. Stock clients resume a watch and not these calls, so every short cut would become an error.

**Cost.** A caller whose cut would have healed after more than 20 s now gets an error. If it does not ask again, its key stays until the cut heals or, should the node stop first, until its lease ends.

**Tests.** `TestANodeThatIsLeftBehindSendsAwayObserversAndLeavesNoPlaceWithoutItsWaiter` in internal/server/etcdapi. `TestACandidateThatWasSentAwayKeepsItsPlaceIfItAsksAgain` beside it.
