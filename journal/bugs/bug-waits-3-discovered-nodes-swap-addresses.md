# waits-3: a proxy used no node after those that it had discovered swapped addresses

**Found by** a reading of the code, and then run with real processes.

**How it showed.** A proxy's only endpoint died. The other two nodes were restarted, each at the other's client address. They served, and the proxy said that no node could be reached.

**Cause.** A discovered address must lead to the member that was announced there, since it may mean something else on the client's machine. Only a node that is in use can announce a change, and none was.

**Fix.** While no node is usable, a member's own word counts, if it says that the address is its alone. It must still be of the same cluster, home and recovery. Package `client` has the same code.

**Cost.** None is known.

**Test.** `TestAPoolWhoseEndpointHasDiedUsesDiscoveredNodesThatHaveSwappedAddresses` in internal/failover failed before.
