# clients-E4: the locks of the Python and npm clients failed in a full store

**Found by** an independent test of the clients, on v0.5.0.

**How it showed.** At the quota, `etcdctl lock` worked, and the locks of python3-etcd3 and npm's etcd3 got `database space exceeded`.

**Cause.** The reserve knew a lock only by a key that is named for its lease. These clients put a leased key under the lock's own name.

**Fix.** A full store also takes a write that puts one small leased key if its create revision is 0, while the store is within a sixteenth of its quota beyond it, not counting the places. To count every small leased key as a place was turned down: Kubernetes' events or a fleet's registrations would use up the room of the real locks. Since the bound is on the whole store, nothing is gained by taking the lease off such a key. But reserved prefixes that have grown since the store filled use up this room.

**Test.** `TestAFullStoreLetsAStockClientTakeALockUnderItsOwnName` in internal/kv/store, which failed before the fix.
