# known-F100: python3-etcd3 takes a refused watch for a running one (open)

**Found by** a test of the clients, with real processes. [Its first page](bug-F100-a-stale-token-taken-for-success.md) has the attempts. Nothing more has been tried since.

**Why it is open.** It notices only the end of its stream. A node ends one that has had no watch yet. To end any other would take its running watches, which go on with etcd.

**Tests.** In test/compat/clients, `TestPythonClientIsToldThatALaterWatchWasRefused` is marked, in place of a test that demanded the fault of Cairn. `TestPythonClientsHaveTheirFaultsOnEtcdToo` still shows it on etcd.

## Second reading

**Shown with etcd.** The cases `grpc_missing_right` and `grpc_stale_token` passed, with the real client.
