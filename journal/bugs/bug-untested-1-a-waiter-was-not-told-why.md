# untested-1: Through a proxy, a waiter that lost its right was told `request timed out`

**Found by** an earlier check, which left it among the cases that had no test.

**How it showed.** A `Lock` waited behind a proxy, and its user lost the role, or got a new password. The caller was told of an unknown outcome, though its key had gone.

**Cause.** The node withdrew the key, but its error did not say so. The proxy found that the copy's put had been applied, so it took the next copy's refusal for an unknown outcome. Package `client` has the same code.

**Fix.** Once the withdrawal is confirmed, the node's error says that the call has left the queue. Such a copy is not in doubt, so the next one's refusal reaches the caller.

**Weighed.** To trust the old words: 13136ef0 says them too, and withdraws with the rights that the caller has lost. To answer with the refusal itself: package `client` needs an `Unavailable` to try again under a new id.

**Cost.** At a node, the words of that error change. Its code is still `Unavailable`, and it ends with the same reason.

**Test.** `TestAWaiterThatLosesItsRightIsToldTheReason` in internal/server/proxy failed in both its cases before.
