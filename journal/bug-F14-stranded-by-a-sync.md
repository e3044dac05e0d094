# F14. A client that took its endpoints from the member list was stranded on a dead node

**Found** by a tester of the clients and connectors. With `AutoSyncInterval`, while both followers were down, a sync cut the client's endpoints to the leader's. The leader died and the followers came back.
The cluster worked, and the client never did again. That held for package `client` and for etcd's own. A proxy that was given one endpoint forgot the others in the same way.

**The cause.** A node listed only the nodes that were up or voted, and a voter that is lost is dropped. In etcd the list never shrinks by itself.

**The fixes.** `MemberList` keeps a former voter, and not as a learner, for as long as its seat is empty. A node that has restarted cannot know of those, so package `client` and the proxy also keep their last eight
addresses, and try them while none of the present ones works. Such an address must prove its cluster, and lead to the member that it led to before, and has no say in whether to follow a recovery.

**Tests:** `TestAStockClientThatSyncsKeepsTheVotersThatAreDown` in test/e2e, `TestAClientTurnsToItsFormerEndpointsOnceTheLastHasDied` in ./client, and
`TestAPoolTurnsToNodesThatAreNoLongerAnnouncedOnceTheLastHasDied` in internal/failover failed before. `TestAFormerVoterKeepsItsSeatUntilAnotherTakesIt` in internal/node has the rule.

**Its cost.** The member list can show as a voter a node that is down, as etcd's does, or one that is back and does not vote yet. In an outage a client may call a node that `SetEndpoints` had removed.

**Its limit.** etcd's own client, if it syncs with a node that was started while all the others were down, still has only that address until its next sync after their return.

**Attacked** by a tester of the fix, on real nodes. The first cases pass. A former address that led to another cluster, to a copy in another store or to a recovered copy got no write, and 33,716 writes were each applied and watched once while endpoints changed and nodes failed.
The fixes brought two new faults, each 3 times of 3. After `SetEndpoints` to a recovered copy that was still starting, the original confirmed a put, which was gone once the client had followed the recovery.
And when another cluster got the address of a voter that had been stopped for good, a stock client that syncs moved there, and wrote to it.
