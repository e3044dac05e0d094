# errands-8: Before the switch, the nodes served what was written after etcd had revoked the right

**Found by** an independent test of the operator's tools, with real processes. 13136ef0 has it too.

**Cause.** Revisions were sent at once, and the users were looked at every two seconds.

**Fix.** After it has taken a batch of revisions the command asks etcd whether its users have changed, and sends those first.

**Cost.** One `AuthStatus` for each batch, which etcd passes through its log. After a change of users the nodes lag for as long as a snapshot takes. A right that was granted may reach them before the writes that preceded it.

**Test.** `TestNoWriteReachesTheNodesBeforeTheChangeOfUsersThatItFollowed` in test/compat/migration.
