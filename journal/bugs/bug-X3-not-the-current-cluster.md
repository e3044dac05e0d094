How a copy is told from its original is now decided in [401](../401-an-identity-that-a-copy-lacks.md).

# Something answers that is not the current cluster

**How it showed.** Through the proxy and package `client`:

- X3: another cluster that held one address of three, while the other two were late, was served for life, and confirmed writes went there.
- X9: a `--read-only` node at an endpoint passed for a ready leader, and answered linearizable reads with stale data.
- X10: a cluster that `cairn recover` had made of a copy of the bucket took a proxy over for good, by holding one address for four seconds.

**Cause.** The pool believed too little evidence. It took a majority of the endpoints that had *answered*, and after that any node with the right id.

**Fix.** A cluster is chosen by more than half of the endpoints that were *given*, unless it is named, which the package can now do too. A view
says whether its node is read-only, and which recovery it has been through. The pool uses no read-only node. It goes over to a later
recovery only when none of its own nodes works, and most endpoints agree. It never goes back.

**Turned down.** Serving a minority's choice until most endpoints disagree lets the first writes stray. Letting a node vouch for the silent endpoints
that it lists as members helps little, since a node that has stopped is soon not listed.

**A plain etcd client of a read-only node** has [a page of its own](bug-X9-a-read-only-node-is-asked-for-the-present.md).

**Tests.** In `internal/failover/identity_test.go`, those from `TestAClusterWithAFewOfTheEndpoints...` to `TestAReadOnlyNodeTakesNoCall`.
The three original reproductions, with real processes, pass.

**Cost.** Availability. A client or proxy that does not name its cluster cannot start while half of its endpoints are down, which for two endpoints is one. After a
recovery it waits for most of its endpoints, or must be restarted with fewer. The package cannot be used with a read-only node. The view has two new fields, which old readers ignore.

**Attacked.** Two more ways in were found and closed.

- A node on a copy of the bucket with no recovery was used like the cluster's own. A view now has `home`, a hash of the bucket's name and prefix, and the pool keeps to one.
  The cost is that a node which names the bucket by an alias is not used, and that clients must be restarted when a bucket is moved.
- A read-only node on a recovered copy had a vote. If it was the first to answer a client that names the cluster, that client refused the real nodes for life.

## X10: the same name in another store, and a copy that answers first

**Another store.** Whatever is in a bucket is in its copy, so only the endpoint differs, and it may also differ between the nodes of one cluster. But one leader's process has one bucket,
and a random id. A view now has both, as `store` and `holder`. The pool joins two endpoints once nodes with each have reported one holder, and uses no node whose endpoint is not joined to its own.
A cluster that is stopped and started with a new endpoint never shows that. It is followed as a recovery is, by most endpoints and when no old node works, and only with an epoch later than any that the pool has seen.

**A copy that answers first.** A copy of a bucket that has voters runs only after `cairn recover`. So a named client now takes a recovered cluster only from most of its endpoints, as a client without a name does.

**Turned down.**

- The line of epochs and holders, kept in the head. A copy that is taken in the client's present epoch goes on from it exactly as a takeover does, so it would catch only some, for a change to the protocol.
- An object's time of modification, which a copy does not keep. Replication and copies of a disk do keep it, and an object that is put back loses it, so it would err both ways.

**Tests.** `TestNoWriteStraysToACopyOfTheBucketUnderTheSameName` in test/e2e and `TestANamedClusterIsNotMistakenForARecoveredCopyThatAnswersFirst` failed before. Against false alarms there are
`TestANodeThatReachesTheStoreByAnotherNameIsUsedThoughItIsTheLastInReach`, and the tests that follow the second.

**Cost.** Availability. Naming no longer lets a client start from a minority of a cluster that has ever been recovered. If most of its endpoints have different addresses for the store, it starts only once they have a leader.
A node with a new endpoint is not used by a client that has never had it in reach beside a known one, unless such nodes have most of its endpoints. The view has two more fields.

**What was left, and why.** A node knows only its flags, its disk and its bucket, and a client only what nodes tell it.
Take a copy of a stopped cluster, and start nodes on it. Now take a second world, in which the operator has *moved* the bucket there and the old nodes are gone. The nodes have the same bytes in both, and so say the same.
While the original is out of reach, the client's input is the same too, so it serves both or neither. Serving neither would mean that a named client could never start from one node, that no client could follow
a recovery or a new endpoint, and, where the URL is the same, that none could outlive a restart of its cluster.

## X10: a copy with the very same URL

**How it showed.** A copy with the same `--bucket` got one address, and was used beside the original. The argument above does not cover that: the original is in reach, and the two name different leaders.

**A first attempt** admitted a new connection only if it shared a leader with an admitted one or with most endpoints, or if no admitted node was ready. It let the copy in at the original's next failover, for good.
And when the one admitted node was paused and the new leader was the only other, a call took 11.6 s in place of 11 ms. To remember the refusal would have stranded that client, since it was only a guess.

**Fix** (`internal/failover/branch.go`). A connection leads to one process, and that has one bucket. So a pool takes the leader that most endpoints follow, and calls a connection *kin* once it follows a leader that is the pool's. Whichever leader a kin names later is the pool's too, and the last that served one stays so.

- Another connection takes no call while a kin works. That costs a node of the cluster nothing, since the kin names its leader as soon as it has one.
- The pool asks such a node, and the kin, who leads now. The answer follows a linearizable read. If the node has one epoch before and after a kin has served under another leader, it runs on a copy.
  That is a proof, so it is remembered: for the connection, and for that leader at that address. A kin that names the leader overrules it.
- A kin that does not answer does not work. After 1.5 s without one that does, the pool uses the others, as it did before. It still keeps out what it has proved to be a copy, and any leader whose epoch is no later than the last that it was served in.
  What it lets in so is no kin, and proves nothing against the original. It is left as soon as a kin works again, and has answered.
- A pool with no kin in reach starts again from the leader that most endpoints follow, whatever it has proved.

So a cluster is never refused if it has most endpoints and no node of another is kin. One with fewer is refused only if another has had most endpoints since, or if its epoch has gone back and no kin has seen that.
That takes a bucket that was put back, and ends when it has most endpoints again or has passed that epoch. The replication protocol is unchanged.

**Tests.** `TestNoWriteStraysToACopyOfTheBucketWithTheVerySameURL` in test/e2e has real nodes with users, proxies and package `client`, a failover and an outage. It fails without the fix, and so do the six tests of copies in `internal/failover/branch_test.go`.
The others there are against false alarms. Seven parts of the rule were taken out in turn, and each time a test failed. The promise checker passed with twelve faults through proxies with users (seed 4101), and eight through package `client` (seed 4102).

**Cost.** Availability, in three places. A client whose working nodes are all on new connections, under a leader that no kin has named, waits for up to 1.5 s unless all its nodes follow that leader. So does one that starts while its endpoints
disagree on the leader, or one is late, and no leader has most of them. And a node that has just started takes no call until it has a leader, unless the others have none either. There is one more call, which needs no credentials,
and is made only about a node that follows another leader than the kin. A node that lacks it gives no proof, so a copy is then kept out only while the original works.

**Attacked** at ed45abf, with real processes, and with clients and proxies of that commit and of its parent side by side on one cluster. They put, read back and watched: directly, with two endpoints, through a TCP balancer, through a proxy,
and with package `client` behind two proxies. Each of these was run twice: a leader killed, paused, cut off or replaced with an empty disk, a rolling restart, all nodes killed, all stopped and wiped, a bucket outage, a head put back, `cairn recover`,
and restarts of a single node. Calls failed and watches ended only where the parent's did. The one delay that repeated was the stated one: 1.6 s in place of 0.85 s when the leader dies as the other connections are reset.

**The fix had caused a new bug.** A node that was cut off from its peers and the bucket, and was for a moment the only kin, took the pool back to the old leader. The healthy nodes were then refused until the partition healed.
The pool now keeps to the last leader that served it: `TestALeaderThatHasServedIsUsedAgainThoughTheOnlyKinHasNotHeardOfIt` failed before. In twelve rounds of random faults beside such a node, clients were stranded in three before that repair, and in none after it or with the parent.

X6's crowd failed twice with each build, and did no worse with this one. A copy with the same URL and a later epoch confirmed 1,039 writes of the parent's clients and none of the new ones'. That was through resets, failovers, a rolling restart, its own restart,
an outage and a second address. But **it got in, three times of three,** when it came while the original had its leader and its peers' links were slowed to 300 bytes a second. It then confirmed writes and gave wrong answers, as with the parent.
With users on, 3,000 anonymous callers of the new call slowed others about as much as `AuthStatus` does, and failed none of their calls. A flood of 1,500 let no copy in.
A test of this package hung once, and not in 164 more runs. By reading, the tests' relay could miss a connection as it was redirected, which is mended.

**Attacked again** at 6b0235e, with real processes, and with clients and proxies of c481400 beside them on the same cluster. Five nodes went through 18 random rounds: nine with two learners and TLS, and nine with five voters.
In each, two nodes were cut off, one way or both, apart or together, and the rest had four faults: kills, stops, pauses, resets and restarts of a proxy. The clients had two to five endpoints, or one behind a balancer, and some used `client.NewFor` or a proxy.
No answer was wrong, no watch ended, and no client was stranded that c481400's was not. Behind the balancer, package `client` of both builds stays on a node that is cut off (58 calls failed, and 54 with c481400).
By reading, no node of the cluster can be proved a copy, since an epoch is closed before the next has a holder. No model was written.

**The fix had caused a second bug,** which reading found. A kin that is cut off says for a while that it is ready, and on each new connection that ended the doubt before it had answered anything. So the client left the healthy nodes for 1.5 s.
A paused leader that came back still cut off did that in four rounds of four. With a proxy that had silently lost its nodes it went on until the proxy noticed, since the client left it for being behind, and connected again.
That took only a takeover while the connection to the other endpoint was down. Calls stopped for 14 to 16 s and timed out, six times of six, where c481400's stopped for under 5 s and did not.
With that connection left alone, a restart of the leader gave 16 s when it was that endpoint, and 6 s and 0.8 s when it was not. Those were 6 s, 1.1 s and 0.8 s with c481400, and 7.6 s, 2.1 s and 0.8 s after the repair.
The pool now leaves nodes that it is using only for a kin that has answered: `TestANewLeaderIsNotLeftForAKinThatComesBackAndDoesNotAnswer` failed before. The first delay is gone, and the second is 6.1 to 6.5 s, with no failure, in three runs.
The cost is that a copy which got in is left one read later, and up to a second more. In three such returns of the original, a copy confirmed ten writes with the repair and ten without.

With the repair, 18 more rounds with learners, nine of them with TLS, stranded no client that c481400's was not, and no proxy logged a node as a copy. Delays differed both ways, once by 4.4 s for the worse, which was not explained. The earlier run beside a copy let no write of the new clients stray.
If the proxy that had lost its nodes was too old to have the new call, it still passed for a kin that works, and calls stopped for 15 s and timed out. So the version of the additions is now 2, and the two builds refuse each other.

**Attacked** at 723c9f7, with a model and then real processes, beside c481400 with its version set to 2. The model, which is not kept, drove a real pool on a false clock, with two to five nodes and proxies of one cluster.
Its 2,500 runs had random takeovers, cuts, pauses, outages and resets, but no discovery and no head put back. A healthy node that was connected went unused for at most 4 s, and 1.5 s with c481400.
Healthy connections were left 63 times, and 68 with c481400. Both builds had a few stalls of over 20 s, which were not followed up.
A real proxy and node of versions 1 and 2 refused each other both ways, and the proxy logged why. The upgrade tests did not see that version when they chose their older build, which is mended.

**The fix has a third cost, which is left.** Until the 1.5 s have passed, a kin that says it is ready ends the doubt by refusing the call, or by connecting again. In the model that kept a healthy node out for up to 15 s.
Real processes showed it with the proxy that had lost its nodes, and a takeover that the client's other connection missed. If that proxy was at `--max-streams`, or its connections were reset each second, calls stopped for 14.6 to 15.6 s, six times of six each.
With c481400 they stopped for 3.1 to 4.8 s, and with neither trigger for 6.1 to 6.4 s. It ends when the proxy notices. `TestANewLeaderIsUsedInTimeThoughAKinKeepsRefusingOrReconnecting` shows it.

**Turned down:** letting only an answer end the doubt while a later leader is in reach. That brought both down to between 4.8 and 6.3 s. But a healthy proxy that is full refuses in just the same way.
Beside one, a copy then confirmed nine writes in the one run, and none in two runs without the change. To give the call room of its own at a full node might do both, and was not tried.

### What is left, case by case

In each, the client has the same input in two worlds, and in one of them the cluster is its own. `TestACopyIsNotUsedThoughNothingTellsItFromTheOriginal` shows the first three.

**The copy comes while the original is out of reach, or has no leader, and has a later epoch.** In the other world the cluster has shrunk to that one node, which was restarted and took over. Promises 35 and 55 make the client follow.
The same goes for a node that has no leader yet. It is left if it then shows an early epoch, but a write that waited there may have landed by then.
A line of leaders in the head would catch some of these copies, but not one that was taken in the epoch that the client saw last.

**It gets most addresses while the original is out of reach.** With a later epoch this is, byte for byte, a cluster that was stopped and started with empty disks, which promises 36 and 55 make a client follow.
With an earlier one, or after a proof, the client does know that there are two clusters, but not which is the original. In the other world it was the copy that had most addresses first, and the operator has now put that right.
To refuse would leave that client without its healthy cluster for good, which is how X10 first showed. So most endpoints decide. This is a choice between two harms, and the only one of the four that is.

**It is all that a client which names its cluster reaches as it starts.** A new client knows nothing but the id, and in the other world this is its cluster, with the other nodes down. The only refusal is to demand most endpoints, which is what `client.New` does, so a caller can have it by not naming the cluster.
Neither helps a client that is given one endpoint, as promise 59 allows. If the URLs are the same, the client now leaves the copy once most endpoints follow the original's leader.

**No leader has had most endpoints,** as when one leads to the original, one to the copy and one nowhere. Swap the two, and the input is the same. So any rule that serves the original here serves the copy there, and one that serves neither
refuses a healthy cluster for as long as the copy runs. The client uses both, as before, until one has most endpoints.
