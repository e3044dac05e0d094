# answers-6: after one timed-out write, npm's `lock.acquire()` held the lock for good

**Found by** an independent test of [clients-E10's fix](bug-clients-E10-npm-is-told-refused.md), which caused it.

**Cause.** That client revokes a lock's lease when its compare fails, and not after an error. It used to repeat the write, hear that the compare had failed, and revoke. The fix stopped that repeat.

**Fix.** The lock's transaction keeps the code on which it is repeated. It is known by its shape: one compare of a creation, and one put of an empty value with a lease. "The lock was not taken" is then true once the client has revoked the lease.

**Cost.** A program's own transaction of that shape can be told that its compare failed after a timeout, as before. If all four attempts fail the lock still leaks, as it does with etcd, so the manual advises `do()`.

**Test.** `TestNpmIsInvitedToRepeatTheTransactionOfItsLock` in internal/server/proxy failed before.
