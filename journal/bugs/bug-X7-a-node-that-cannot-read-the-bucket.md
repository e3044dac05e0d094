# A node that cannot read the bucket kept its callers

**How it showed.** One follower lost its way to the bucket, while two nodes were well. Through the proxy, its callers' reads of the past hung for minutes, and their replays
stood still until a compaction ended them.

**Cause.** What a node tells clients of its health said nothing of the bucket.

**Fix.** When a node's reads have had no answer for a second, it probes the bucket. If a probe fails between two new heads, which it hears of from the leader, it tells
clients that it is not ready, until a read is answered. They then leave it as they do one whose data is stale. See `internal/node/reach.go`.

**Turned down.** Saying so whenever reads fail would move every client in an outage that is everybody's, and a watch that moves may need the bucket to resume. A limit on each
attempt of a read would cut off honest reads of much history.

**Test.** `TestANodeSaysThatItHasLostTheBucketOnlyWhileOthersHaveIt`. Both original reproductions, with real processes, pass.

**Cost.** One more read of the head every two seconds while reads go unanswered. All of the node's clients move, also those that did not need the bucket. If the bucket refuses
reads from every follower and still takes puts, the clients gather on the leader. A plain etcd client of such a node is not moved, and `/readyz` is as it was.
