# waits-1: a node that was cut off kept its observers and candidates waiting

**Found by** a reading of the code, and then run with real processes.

**How it showed.** A follower was cut off from the others, and the winner of an election resigned. For the 40 s of the cut its `Observe` stayed open and silent, and its `Campaign` was not told that it had won.
Nobody else can win while that candidate renews its lease at another node.

**Cause.** A node that is left behind ends its watch streams. These calls watch inside the node, where nothing ended them.

**Fix.** Once a node has been left behind for as long as it would hold a write, 20 s, it ends each `Observe` with `Unavailable`.

**Tried, and undone.** It ended `Lock` and `Campaign` too. An independent test (paths-2) showed that it cannot then delete the waiter's key, which blocked the lock long after the cut had healed.

**Tried again, and undone.** The node went on trying the deletion. Another independent test (queues-1) then got two holders. The waiter went on at another node with the same lease, by etcd's own mutex, which takes over its key without a put.
It was told that it held, the cut healed, and the late deletion gave the lock to the next. To spare a key that has become the first is safe, but brings paths-2 back. So that half is open.

**Turned down.** To end them with the watches, after 300 ms. Stock clients resume a watch and not these calls, so every short cut would become an error.

**Cost.** An observer whose cut would have healed after more than 20 s now gets an error.

**Tests.** `TestANodeThatIsLeftBehindSendsAwayObserversAndLeavesNoPlaceWithoutItsWaiter` in internal/server/etcdapi. `TestANodeThatIsLeftBehindSendsAwayItsCandidates` is marked.
