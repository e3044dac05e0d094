# F16. npm's watcher missed changes if its node died before their replay

**Found** by a tester of the clients and connectors. npm's etcd3 watched from revision 2, whose changes were only in the bucket. It was told `created` at revision 601, and its node was killed
100 ms later. It resumed from 602, and never got the 600 changes, nor an error.

**The cause.** That client resumes after the revision in any response's header, also that of `created`. By reading it would do so with etcd too, but a replay from the bucket makes the window far wider.

**The fix.** `created` has the revision before the watch's start, if that is in the past, from a node and from a proxy. A resumable stream still gets the present, which package `failover` needs.
`TestAWatchIsCreatedAtNoRevisionThatItHasYetToReplay` in internal/server/proxy failed before. The differential test and `TestJSONGatewayAnswersAsEtcdsDoes` now require exactly this revision, where they required etcd's.

**Its cost.** One more difference from etcd. A program that reads that header to learn how far a replay must go gets too low a revision, and must ask for progress instead.

**Turned down:** holding `created` back until the first replayed response. A stream can still break between the two.

**Attacked** by a tester of the fix, on real nodes. The first case passes, and so did 3,137 watches through proxies, a chain of them and package `client` while nodes failed. But npm's watcher got events twice, 3 times of 3,
when it was created at a node that was behind its start and later resumed again. A second reader found the two changed tests as strict as before.
