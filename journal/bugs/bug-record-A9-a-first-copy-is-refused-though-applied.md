# record-A9: a first copy was told "refused, not applied" after a second had been applied

**Found by** an independent check of clients' records, with real processes.

**How it showed.** A follower that was cut off held a put with `cairn-repeat: false`. The client sent a second copy to the leader, which applied it. The follower then refused the first.

**Cause.** The header said only that no copy came before. A node took it to mean that none would come after while this one was heeded. That holds for package `client` and the proxy, and the manual asked it of nobody.

**Fix.** Under a caller's own id `false` means nothing, so only the leader's logged verdict refuses such a request. A caller that keeps the conditions in docs/reference/formats/client.md may send `sole`.
The first fix had package `client` and the proxy send that too, which [broke mixed builds](bug-answers-3-mixed-builds-run-out-of-ids.md).

**Cost.** A request under a caller's own id takes a log entry even if it changes nothing. In an overload or an outage it waits, and is told that its outcome is unknown. It also counts against the ids that are remembered.

**Test.** `TestANodeThatReachesNoLeaderDoesNotRefuseAFirstCopy` in internal/server/proxy failed before.
