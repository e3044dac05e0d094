# latches-1: a waiter that had failed over, and gave up in a stall, kept the lock

**Found by** an independent test of the fix for [stress-X2](bug-stress-X2-callers-that-gave-up-kept-a-lock.md), with real processes. v0.5.0 has it too. It is issue 82, and **it stays open**.

**How it showed.** A `Lock` without an id waited through the proxy or package `client`, and its node was killed. Later writes stalled with the holder's unlock pending, and the caller gave up. Its key held the lock until its lease ended.

**Cause.** The repeat puts the key again, and so has not created it. `withdrawal` spares such a key if it is the first, since the call that created it may have been told that it holds the lock.

**No fix was built.** These were weighed.

| option | why not |
|---|---|
| Delete the key though it is the first | It frees a lock that another call of the lease holds. `TestACallThatGivesUpDoesNotFreeALockThatAnotherWithItsLeaseHolds` has that run. |
| The repeat names the revisions at which its earlier copies put the key | This is the one to try. Their sender knows that none was answered. But the node must also know that no other call put the key between them, which needs the key's version, and a new field from the client. It must also know that no `Mutex` has [adopted](../1550-adopting-a-place.md) the key, which the cluster remembers for only ten minutes. |
| A call that wins after another has put its key calls off that one's withdrawal, as a `Mutex` does | A node of v0.5.0 would not, and a `Mutex` that made the key wins by a plain read. Either would give two holders, which is worse. |

**Test.** `TestAWaiterThatHasFailedOverAndGivesUpInAStallLeavesTheQueue` in internal/server/etcdapi is marked. `TestAWaiterThatGivesUpInAStallLeavesTheQueueThoughItsTurnHasCome` is the same run without the failover, and passes.
