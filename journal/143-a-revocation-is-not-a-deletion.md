# etcd's checker was shown revocations as deletions

Decided on 2027-01-05: the history that we give etcd's checker names grants and revocations as such. Stands.

The first run of etcd's robustness checker through the proxy failed with "linearization illegal", on a very busy machine. It said no more
than that. The next 32 runs passed, which proved nothing, so the test now prints the operations around the point at which the
checker gets stuck (2b1280e). Three copies at a time on two cores then failed twice: once through the proxy, and once without it.

    cd test/compat && taskset -c 0-1 go test ./robustness -run Kills/EtcdPutDeleteLease -count 12

Both dead ends were in calm moments, where every answer was plainly right, and both came just after a successful `delete`.
The checker tightens the return times of requests by the order in which they were persisted. If a client deleted a key
exactly once, it takes any persisted deletion of that key for that request. Cairn logs effects and not requests, and our adapter
turned the keys that go with a revoked lease into deletions. So when a key was deleted, put again under a lease, and revoked, the checker
dated all that came between by the early `delete`. A compaction then seemed to have returned before it was called.

The adapter now gives `LeaseGrant`, `LeaseRevoke`, and each put's lease, as etcd's own log would (88d4a4a). That is stricter, since the checker
now works out which keys a revocation removes, and no longer takes our word for it. To be sure that this was the cause, we judged each of
72 further records both ways. The old adapter failed 5 of them, and the new one none.

Our first guess was that the proxy had applied a timed-out write twice.
