# record-A9: a first copy was told "refused, not applied" after a second had been applied

**Found by** an independent check of clients' records, with real processes.

**How it showed.** A follower that was cut off held a put with `cairn-repeat: false`. The client sent a second copy to the leader, which applied it. The follower then refused the first.

**Cause.** The header said only that no copy came before. A node took it to mean that none would come after while this one was heeded. That holds for package `client` and the proxy, and the manual asked it of nobody.

**Fix.** `false` means nothing, so only the leader's logged verdict refuses such a request. Package `client` and the proxy send `sole`, whose conditions docs/reference/formats/client.md gives. An older node takes that for a repeat, which is safe.

**Cost.** A request under a caller's own id takes a log entry even if it changes nothing. In an overload or an outage it waits, and is told that its outcome is unknown. The same goes for an older proxy or package `client`.

**Test.** `TestANodeThatReachesNoLeaderDoesNotRefuseAFirstCopy` in internal/server/proxy failed before.
