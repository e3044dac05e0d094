# known-F92: python3-etcd3 can give one watch's events to another (open)

**Found by** a test of the clients, with real processes. [Its first page](bug-F92-an-answer-for-another-watch.md) has the attempts. Nothing more has been tried since.

**Why it is open.** After a timeout it takes the next answer for the watch that it asks for next. If the late answer is already on its way, the server has sent nothing wrong, and cannot call it back.

**Tests.** In test/compat/clients, `TestPythonClientGivesAWatchNoEventOfAnother` is marked, in place of a test that demanded the fault of Cairn. `TestPythonClientsHaveTheirFaultsOnEtcdToo` still shows it on etcd.

## Second reading

**Shown with etcd.** The case `grpc_late_answer` passed, with the real client.
