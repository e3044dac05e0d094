# X1, X2, P3, X12, X17: copies of a Lock or a Campaign that outlive their callers

**How it showed.**

- X1: a call was told "refused" or `no leader` while its first copy's key stayed in the queue, and so held the lock for good.
- X2: a proxy that had been cut off sent a fresh copy for a package `client` that had long moved on. A leader that had resigned came back.
- P3: the put of a call that had given up landed after its repeat's. Its withdrawal then took the repeat's place, or it overwrote a proclaimed value.
- X12: each copy of a call without a lease granted its own, so the repeat waited 60 s behind the first copy, and won with a lease that was spent.
- X17: for 10 s after a recovery, a new call got an id from the old history and failed as "too old to know".

**Cause.** Nobody answered for all the copies of one call. Two layers made them, the last one's error stood for all, and the put was unconditional.

**Fix.** `failover/place.go` states four rules: one party makes copies; each is called off before the next, and before a failure is reported;
all name one lease; and once one may have put the key, a failure is unknown. An id that the cluster cannot take is replaced, as for writes.
On the node, the put holds only if the key is as it was in a linearizable read made while the caller still waited. The withdrawal is made with
the node's rights, so a waiter that loses its permission leaves too, and if it fails the caller is told `request timed out`.

A stock client names no copies, and a live context does not show that it still waits: its cancellation may be held up. The answer to a ping cannot overtake
that. So a node pings its caller between the read and the put, and a proxy before each copy (`rpc.ConfirmCaller`).

**Turned down.** Letting a waiter whose key has gone join again. A node cannot tell a waiter whose key a stale call withdrew from a stale waiter
whose caller has since resigned, so that would bring X2 back.

**Tests.** `internal/failover/place_test.go` has one for each rule and for X17, and `internal/server/etcdapi/lock_test.go` four for the node.
`internal/server/proxy` has one for the ping. Each failed before.
The original reproductions of X1, X2, X12 (real processes) and P3 pass unchanged. Two need another set-up by now, and pass with it.
X2's began with one of its two proxies silent, which a new client now waits out (X3). X1's second case often times out. It kills its two nodes one after the other,
the last takes over in between, and the lock is rightly waited for. Waiting for the voters to form does not prevent that. Pausing the second node before killing the first does.
A second reader ran both so, with their assertions unchanged, and they pass.

**Cost.** A linearizable read and a ping more for each call, another ping through a proxy, and through the proxy or the package a round trip more for one without a lease. A call that fails
may return up to 2 s after its context has ended, if the cluster does not answer. Some failures that were plain are now `request timed out` or an
`UnknownError`, among them a waiter's own deadline, and a token that expired during a wait which then had to move.

**Attacked.** Two things broke, and are mended.

- A put that had left before its caller gave up could land after the caller had won and resigned, since a key that has come and gone compares as missing.
  A state now keeps, in memory, when places were last deleted (`store/vacancy.go`), and the put carries the revision that it read. A state that was loaded, or has seen
  65,536 places go, knows nothing of before, so the put fails and a caller that still waits has it made again. This costs up to a megabyte, and a flag in the peer transport's version 5.
  Tests: `TestACampaignThatGaveUpDoesNotBringBackAWinnerThatHasResigned`, which failed before, and `internal/kv/store/vacancy_test.go`.
- The JSON gateway answered the ping for a client that had hung up. Its socket is now looked at too (on Linux). `TestANodeTakesNoPlaceForAJSONCallerThatHasHungUp` failed before.

The ping hung nobody. Python's grpcio 1.51 and Node's grpc-js each took 80 contended locks and campaigned: directly, through the proxy, and through HAProxy 2.6 in TCP and in HTTP/2 mode.
curl locked and campaigned through the gateway over HTTP/1.1 and HTTP/2. `test/compat/clients` passes. What is left is [E3](bug-E3-a-json-campaign-held-up.md).

**Attacked again.** The table of vacancies agreed with a model in 720,000 questions. Nine callers took 19,499 locks, through package `client` and a proxy, while nodes, mostly leaders, were killed, emptied
or paused 14 times. No lock had two holders, no call failed, the slowest took 0.9 s, and no key was left.
