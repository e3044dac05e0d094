# F12, F13. A call that had to be made again failed for good, because its token had ended

**Found** by a tester of the clients and connectors.

**F12.** A standby waited in `Lock` or `Observe` for longer than `--auth-token-ttl`, and then its node died. Through the proxy and through package `client`,
`Observe` ended with `invalid auth token`. `Lock` had an unknown outcome, and its key stayed and took the lock. A call that waits was no use of its token, and its repeat went with that token.

**F13.** With package `client` and a password, a write under `WithID` failed with an `UnknownError` at every try once the token had ended. So did any write that was in doubt at that moment.
An `UnknownError` hides its cause from etcd's client, which therefore never signed in again.

**The fixes.** A node counts a call that waits in a queue as using its token, ten times in each TTL. That is all that a proxy needs. But etcd's client replaces its token whenever it
opens a stream, so a repeat of the package's may have an idle one. The package therefore gets a new token when a write that is in doubt, a `Lock`, a `Campaign` or an `Observe`
lacks one: it sends a `Status` through etcd's interceptor, which signs in. If that fails, the error is what it was before.

**Turned down:** showing etcd's client the write's own error. If its sign-in failed, it would return that failure, and the caller would take the write for not applied.

**Tests,** in internal/server/etcdapi, which failed before: `TestACallThatWaitsKeepsItsTokenAlive`, `TestCallsThatWaitInAQueueSignInAgainAtTheNextNode`,
`TestAWriteUnderAStoredIDSignsInAgain` and `TestAWriteThatIsInDoubtSignsInAgain`.

**Its cost.** With users, a goroutine for each call that waits, and ten records in each TTL for its token. A write of the package's with a password that is no longer right may try it twice.

**Attacked** by a tester of the fix, on real nodes. The first cases pass. Watches, observers and locks had waited for twice the TTL, directly, through a proxy and through package `client`.
Their user then lost its role or its password, or was deleted or made anew, and two nodes were killed in turn. None got an event or the lock, and no put got in.
