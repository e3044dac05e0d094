# fringe-2: with users, etcdctl could not read at a node that had restarted while writes were stopped

**Found by** an independent test of the clients, with real processes. 13136ef0 does the same.

**How it showed.** Each `etcdctl --user … get` there failed with `context deadline exceeded`. That breaks promise 34.

**Cause.** Every sign-in waited 2 s for the node's key to be logged, and etcdctl allows a sign-in 2 s.

**Fix.** A node tries to log its key in the background anyway. While that fails, a sign-in makes no attempt of its own.

**What failed.** To go by the node's report that writes have stopped. A node that had just restarted did not know yet.

**Cost.** Just as writes go on again, a token can be given out a moment before its key is logged. Peers take it all the same.

**Left.** A sign-in in such a node's first two seconds still waits, and so does one after a commit of a second or more: see [F117](bug-F117-a-token-that-others-refuse.md).

**Test.** `TestASignInWaitsForNoWriteAtANodeThatCannotWrite` in internal/server/etcdapi failed before.

**Still open.** `TestASignInWaitsForNoWriteThoughTheLastCommitWasSlow` is marked, and takes `-known`. No test has the first two seconds. No further fix was tried: a shorter wait gives out tokens that read-only nodes refuse while commits are only slow.
