# core-3: a read-only node denied a right, a user or a token that had been confirmed

**Found by** an independent test of the core, with real processes.

**Cause.** Another node catches up with the leader before it denies anything. A read-only node cannot, and used etcd's words all the same, which clients take for final.

**Fix.** Its denials say that it may be behind, with etcd's codes. A fresh read of the bucket would not do, since a confirmed change may not be there yet.

**Left as they are.** `invalid auth token` for a user that it knows, and `authentication is not enabled`. Clients go by those exact words to sign in again, or to go on without a token, and the next error is then a true one.

**Cost.** At such a node, a Go program finds a denial by its code, and not by `errors.Is`.

**Test.** `TestAReadOnlyNodeSaysThatItsDenialsMayBeBehind` in internal/server/etcdapi failed before.
