# withdrawal-2: a late withdrawal frees a Mutex that the same lease has taken since

**Found by** reading, during the fix for [stress-X2](bug-stress-X2-callers-that-gave-up-kept-a-lock.md). It is issue 83, and **it stays open**.

**How it shows.** A program gives up a call of the `Lock` service, and then takes that name with etcd's `concurrency.Mutex` and the same lease. The withdrawal lands after that and deletes the key, so a second caller gets the lock too.

**Cause.** A withdrawal holds if the key has not been put again. `Mutex` takes over a key that it finds by reading it, which leaves no trace in the store.
The fix for stress-X2 made the window longer: a withdrawal was tried for three seconds, and now goes on until it is decided.

**No fix was built.** These were weighed.

| option | why not |
|---|---|
| A late withdrawal spares a key that is the first | Every waiter whose turn comes during a stall would keep the lock, which is much of stress-X2. A `Mutex` that still waits would lose its place all the same. |
| The store notes that a transaction has read the key | It makes a write of a read, and changes the state that every node must agree on. |

**Test.** `TestALateWithdrawalDoesNotFreeAMutexThatItsLeaseHasTakenSince` in internal/server/etcdapi is marked. It has not been shown with separate processes.
