# E1: `no leader` from a proxy whose connections were only being reset

**How it showed.** Once, on a very busy machine, the checker (`--seed 9108 --secure --proxy 2`) had 13 calls fail with `no leader` in *reset-proxy-links*. The cluster had a leader.
Its record was not kept, and ten more rounds of that fault did not show it, so the cause is inferred.

**Cause.** A pool says `no leader` once it has had no usable node for 3 s. It left the pauses between attempts to connect to gRPC, which lengthens them to 2 s. The fault
resets half of all new connections. In eight rounds, 12 of 1,573 lost connections stayed down for over 3 s, and one for 6 s, and some 330 times a proxy had no node at all.
When the two meet, the pool sits out its pauses and then blames the cluster.

**Fix.** For those 3 s, an attempt that fails is followed by another within 200 ms.

**Test.** `TestAPoolWithNoNodeKeepsTryingUntilItSaysSo` in `internal/failover`, which failed before. The checker's run passes, as it mostly did.

**Cost.** A pool that has lost every node makes some 15 more attempts at each that refuses it, once for each outage.

**Attacked.** By reading only, which found nothing. What tests it fails without the fix, and passes under the race detector on one core.
