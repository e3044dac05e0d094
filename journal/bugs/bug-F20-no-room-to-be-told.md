# F20. Thousands of watches whose tokens had ended were closed for good

**Found** by a tester of the clients and connectors. Of 8,000 watch streams through one proxy, 732 were closed when a node died after their tokens had expired, 3,289 when their user's password was set,
and 4,683 by `auth enable`. Package `client` had it too. The watchers were told, but etcd's client did not resume them.

**The cause.** All the streams were resumed at once with their dead tokens. A node has little room for anonymous calls, and refused the rest with `ResourceExhausted`. That reached the caller, for which it is final.

**The fix.** A watch, a keep-alive or an observer that has moved is never ended with that code. If it was refused as anonymous, a watch or a keep-alive ends as `Unavailable`, so that its caller signs in and resumes it.
Otherwise it backs off and tries the next node. A sign-in through package `client` now waits for room, as one through the proxy did.

**Tests,** in internal/failover, which failed before: `TestAStreamThatMovesIsNotEndedForGoodByALackOfRoom` and `TestASignInOfEtcdsClientWaitsForRoom`.

**Its cost.** A watch that has moved waits without an error while no node has room for it.

**Attacked** by a tester of the fix, on real nodes. All 8,000 watches got their event after expired tokens and a kill, after a new password (also with package `client`), and after `auth enable`.
