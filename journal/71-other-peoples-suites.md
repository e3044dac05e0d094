# Other people's suites

Our own tests share our misunderstandings, so `test/compat` runs Kubernetes' and etcd's. Each harness was first made to
pass against three real etcd processes, and `COMPAT_TARGET=etcd` still does that. Cairn then passed the storage suite,
the API server's tests (83, as etcd did, in 451 s against 449 s), the robustness checks and the clients at the first try.
Only the comparison of the JSON gateways failed, on the revision in a replay's header, which differs on purpose
([44](44-where-watches-differ.md)). Its watch now reaches the newest revision, where the two must agree.

## A suite can pass without having looked

- etcd's validation skips watches and past reads, and reports no error, unless it is given the persisted requests. Cairn
  logs effects, not requests, so the test stops the cluster, reads every chunk from the bucket, and turns each revision
  into a transaction of puts and deletes. Compactions must be there too: the checker discards a failed `Compact` that it
  doesn't find. The test demands `Success` of each check, then removes one recorded event and demands a failure.
- Kubernetes falls back from `RangeStream` silently, so the list test checks that it didn't. A second test reads the
  suite's source, and fails if any of its 60 functions is not called.
- "No watcher lists again" is hard to see from outside an API server. But one that loses its place ends its clients'
  watches, so the test opens each watch once and demands every generation of every object from it.

## A suite can fail without a fault

The storage suite has a fresh cluster for each function, so they run in parallel. One run, on a machine with a load
average over 100, failed twice. `RunTestGet` said `key not found`, which looked like a lost write. It gives its object a
TTL of one second, and its parallel subtests had queued for eight behind other tests: the lease had rightly expired. The
bookmark test has 3 s for 100 writes and got through 59; the nodes logged nothing, and we put it down to the load
without proof. Both now run alone, as they do in Kubernetes' own tree. Their limits are unchanged.

## Key leases at a fleet's scale

    go -C test/compat test ./leases -v            # and with COMPAT_TARGET=etcd

12,000 leases with a key each are renewed every 3 s and then all left to expire, while one client puts a key every 2 ms.
One run of each, three nodes on one 32-core machine that had other work (load average 24 to 44):

| | Cairn | etcd 3.7.4 |
|---|---|---|
| renewing all 12,000 | 39-63 ms | 137-165 ms |
| puts during renewals: p50, p99, longest | 1.1, 3.3, 9.4 ms | 1.2, 2.6, 14 ms |
| puts during the expiries | 1.1, 2.3, 8.6 ms | 1.8, 23, 48 ms |
| the last expiry, after its TTL | 4.0 s | 11.9 s |

The test asserts none of these times. It asserts order: no lease goes early, and other writes take revisions in among
the expiries.

With a leader killed every few seconds, an abandoned 20 s lease expired after 25.5 s on Cairn, whose lease clock stops
while there is no leader. On etcd it was still alive after 40 kills and 130 s, since each new leader restarts every TTL.
