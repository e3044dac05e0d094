# J1: What an observer missed

**How it showed.** Of fifty winners that resigned in quick succession, an observer heard only of the last. One that was between nodes missed whatever came and went meanwhile.

**Cause.** After a winner's deletion, and at the start of each leg of a stream, the node looked at the present.

**Fix.** It looks at the revision of the deletion. The proxy and package `client` tell the next node the revision of the last response. If the winner has not changed since, no history is read.
What compaction has taken is still passed over in silence, as in etcd: the call has no way to say so.

**Tests.** `TestAnObserverHearsWinnersThatAreGoneBeforeItLooks` in internal/server/etcdapi and `TestAnObserverHearsWhatCameAndWentWhileItWasBetweenNodes` in internal/failover. Both failed before.

**Cost.** A new metadata key. An observer that moves, of an election that is empty or has changed, replays from its last response, which may be old and need the bucket. It hears of the present winner that much later.

**Attacked.** It broke. "The winner has not changed since" was true also of a candidate that had only been waiting, so an observer that moved missed all who won before that one.
The caller now names the winner that it was told of too, and only that one spares the replay: `TestAnObserverThatMovesHearsOfThoseAheadOfACandidateThatWasWaiting`, which failed before.
