# withdrawal-1: a place stays if its node stops before writes resume

**Found by** reading, during the fix for [stress-X2](bug-stress-X2-callers-that-gave-up-kept-a-lock.md). It is issue 82, and **it stays open**.

**How it shows.** A waiter gives up while writes are stalled, and its node stops or dies before they resume. The key stays, and holds the lock in its turn, until its lease ends.

**Cause.** Only that node's memory knows that the caller has gone. In the store, the key is like that of a waiter that is failing over, or of a holder.

**No fix was built.** To delete the places of a dead node would free locks that are held. The node could write its withdrawals to its disk, which helps only if it returns, and lengthens the window of [withdrawal-2](bug-withdrawal-2-a-late-withdrawal-frees-a-mutex.md).

**Test.** `TestAWaiterThatGivesUpInAStallLeavesTheQueueThoughItsNodeStops` in internal/server/etcdapi is marked.
