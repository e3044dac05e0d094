# callers-8: behind HAProxy in `mode http`, a write without an id can be applied twice (open)

**Found by** an independent test of the clients, as a lead. It was reproduced with HAProxy 2.6.12, three nodes that were each paused for 1.5 s, and eight writers that put each key once.

| route | keys put twice, in each run |
|---|---|
| `mode http` with `on-marked-down shutdown-sessions` | 0, 1, 2, 2 |
| the same, in front of etcd | 2 |
| the same, with package `client` | 0, 0, 0, 0 |
| `mode http` without that option | 0, 0, 0, 0 |
| `mode tcp` with it, as in the recipe | 0, 0, 0, 0 |

**Cause,** by that test's lead. As it shuts a session down, HAProxy resets a call that it has passed on with `REFUSED_STREAM`. That means "not processed", so gRPC makes it again in silence. A node sends that code only for a watch stream.

**Why no node can fix it.** In one run gRPC repeats a put, and in another a program makes it twice. The nodes get the same bytes. The manual and the recipe say to keep `mode tcp`.

**Test.** `TestAWriteIsAppliedOnceThoughABalancerSaysThatItWasNotProcessed` in internal/server/proxy is marked. It plays the balancer's part.

## Second reading

**Seen with etcd once, and no test repeats that.** The evidence is the second row of the table: one run with the real HAProxy, in which two keys were put twice. The reader did not repeat it. That is enough to place the fault in HAProxy, and the compatibility page now says that it rests on one run.
