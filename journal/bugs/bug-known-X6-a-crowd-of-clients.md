# known-X6: a large fleet on package `client` falters if the nodes are short of CPU (open)

**Found by** a load test with thousands of clients. After a leader's death their probes and repeats cut the writes to a fraction for a minute or more, where stock clients go on.

**Why it is open.** [The earlier attempts](../761-a-crowd-on-starved-nodes.md) failed, and nothing more has been tried since.

**Test.** `TestACrowdOfClientsRecoversFromTheLeadersDeath` in test/e2e is marked, and takes `-known`.
