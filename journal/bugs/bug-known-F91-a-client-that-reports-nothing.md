# known-F91: python3-etcd3gw falls silent when its watch is refused or ends (open)

**Found by** a test of the clients, with real processes. [Its first page](bug-F91-a-client-that-reports-nothing.md) has the attempts. Nothing more has been tried since.

**Why it is open.** It reports only events, and exceptions from before the first response. So nothing that a server sends later reaches its caller. On Cairn a lost right and a new password are two more such ends.

**Tests.** In test/compat/clients, `TestPythonsGatewayClientIsToldThatItsWatchHasEnded` is marked, in place of a test that demanded the fault of Cairn. `TestPythonClientsHaveTheirFaultsOnEtcdToo` still shows it on etcd.

## Second reading

**Shown with etcd in four cases of five.** A missing right, a broken connection, a compacted revision and another history all leave the caller in silence on etcd, and those cases passed.
The fifth does not: after a new password etcd goes on sending events, while on Cairn the client falls silent. So it does after a lost right. That part is ours, and is back in docs/known-issues.md.
