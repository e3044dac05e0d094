# errands-1: A switch stopped etcd for good though the cluster was full

**Found by** an independent test of the operator's tools, with real processes. 13136ef0 has it too.

**How it showed.** etcd's data was three times the nodes' quota. `cairn import --switch` exited with 0, and then neither side took a new key or a lease.

**Cause.** The quota was met only by a revision that grew the store after the first copy.

**Fix.** The leader refuses a switch that would leave the store full, with etcd's leases counted. The command calls it off, and says that the data does not fit.

**Cost.** etcd's writes pause for that attempt, as for any that is called off.

**Test.** `TestNoSwitchLeavesAStoreThatIsFull` in internal/kv/store.
