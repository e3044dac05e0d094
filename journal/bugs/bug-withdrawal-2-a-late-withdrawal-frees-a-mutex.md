# withdrawal-2: a late withdrawal frees a Mutex that the same lease has taken since

**Found by** reading, during the fix for [stress-X2](bug-stress-X2-callers-that-gave-up-kept-a-lock.md). It was issue 83. Real processes later showed it with no fault at all, and with etcd too.

**How it showed.** A program gave up a call of the `Lock` service, and then took that name with etcd's `concurrency.Mutex` and the same lease. The withdrawal landed after that and deleted the key, so a second caller got the lock too. An `Election` won without a key in the same way.

**Cause.** A withdrawal held if the key had not been put again. `Mutex` takes over a key that it finds by reading it, which left no trace in the store.
The fix for stress-X2 made the window longer: a withdrawal had been tried for three seconds, and then went on until it was decided.

**Fix.** That read calls off the withdrawal's request id. [1550](../1550-adopting-a-place.md) has the options, the runs and the cost.

**Tests.** In internal/server/etcdapi, `TestALateWithdrawalDoesNotFreeAMutexThatItsLeaseHasTakenSince` has lost its mark. Its helper knew a withdrawal by its lack of an id, and now knows it by its caller.
`TestAClientsOwnLockKeepsItsKeyWheneverTheMessagesOfACallThatWasGivenUpLand` runs 120 orders of the messages, of which 30 fail without the fence. Each of the other rules was taken out in turn, and a test in adopt_test.go failed, except for the sharing of a fence, which has none.
