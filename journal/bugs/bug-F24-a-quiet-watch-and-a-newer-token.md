# F24. A quiet watch of package `client` was still told of a compaction, once its client had opened another stream

**Found** by a tester of [F21](bug-F21-a-quiet-watch-and-its-token.md)'s fix. The client had a quiet watch, renewed a lease once, and was then idle for longer than `--auth-token-ttl`. After a compaction its node died,
and the watch ended with `required revision has been compacted`.

**The cause.** The node kept the watch's token alive, but the next node was shown the client's newest, which had ended. The stream ended, and etcd's client resumed from its last event.

**The fix.** If a watch cannot be restored for its token, the stream signs in and moves again. `TestAQuietWatchSignsInAgainAtTheNextNode` in internal/server/etcdapi failed before.

**Its cost.** None that we know of. If the sign-in fails, the stream ends as it did.

**Attacked** by a tester. The first case passes. So did 2,400 quiet watches of 12 clients, half of them through a proxy, in four rounds of a compaction, tokens that ended and a node's death.
