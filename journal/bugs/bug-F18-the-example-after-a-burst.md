# F18. The example scheduler went blind after a burst of tasks

**Found** by a tester of the clients and connectors. After it had bound 1,000 tasks, one more was still pending 40 s later.

**The cause.** After each response of its watch, it sent a transaction for every task that its stale mirror still showed as pending: half a million that could only lose.

**The fix.** It stops at the first that loses. A loss means that a key under its prefix has changed, so the watch will have it look again. That costs nothing.
`TestABurstOfTasksTakesAFewTransactionsForEach` in examples/scheduler failed before.

**Attacked** by a tester of the fix, on real nodes. After 1,000 tasks, one more was bound in 2 s.
