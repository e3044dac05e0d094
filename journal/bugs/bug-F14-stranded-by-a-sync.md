# F14. A client that took its endpoints from the member list was stranded on a dead node

**Found** by a tester of the clients and connectors. With `AutoSyncInterval`, while both followers were down, a sync cut the client's endpoints to the leader's. The leader died and the followers came back.
The cluster worked, and the client never did again. That held for package `client` and for etcd's own. A proxy that was given one endpoint forgot the others in the same way.

**The cause.** A node listed only the nodes that were up or voted, and a voter that is lost is dropped. In etcd the list never shrinks by itself.

**The fix.** Package `client` and the proxy keep their last eight addresses, and try them while none of the present ones works. Such an address must prove its cluster, and lead to the member that it led to before,
and has no say in whether to follow a recovery. [F25](bug-F25-back-to-the-original.md) narrowed this.

**Tests:** `TestAClientTurnsToItsFormerEndpointsOnceTheLastHasDied` in ./client and `TestAPoolTurnsToNodesThatAreNoLongerAnnouncedOnceTheLastHasDied` in internal/failover failed before.

**Its cost.** In an outage a client may call a node that `SetEndpoints` had removed, if it kept another that worked then.

**Still open** for etcd's own client, as `TestAStockClientThatSyncsKeepsTheVotersThatAreDown` in test/e2e shows. We had `MemberList` keep a former voter for as long as its seat was empty.
That did not help at a node that was started while the others were down, and it [led clients to another cluster](bug-F26-a-lost-voters-address.md), which is worse. So it was undone.

**Attacked** by a tester of those first fixes, on real nodes. The first cases pass. A former address that led to another cluster, to a copy in another store or to a recovered copy got no write, and 33,716 writes were each applied and watched once while endpoints changed and nodes failed.
The fixes brought two new faults, each 3 times of 3. After `SetEndpoints` to a recovered copy that was still starting, the original confirmed a put, which was gone once the client had followed the recovery.
And when another cluster got the address of a voter that had been stopped for good, a stock client that syncs moved there, and wrote to it.

F25's fix [opened it for package `client` too](bug-F50-a-sync-at-a-learner.md), if a learner answered the sync. That is fixed.

**Why no member list can end it for etcd's own client.** Its sync replaces its endpoints with the voters in the list, and it never looks at a cluster's id. A node cannot know whether a voter that is down will return, or lose its address to a stranger.
If the address is listed, the second gives F26, which loses writes. If it is not, the first gives this bug. What is left is to give the sync no list, since it then keeps its endpoints. But its request is that of `etcdctl member list`,
which would then fail just while nodes are down, and a client that kept the old addresses is as open to F26. This is from reading etcd's client: nothing was built.
