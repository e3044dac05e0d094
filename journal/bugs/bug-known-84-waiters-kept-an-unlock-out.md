# Issue 84: the waiters for a lock kept its holder's Unlock out

**Found by** an independent test, with 149 waiters and `--max-streams 400`.

**How it showed.** Waiters filled their address's share of the streams, at a node or at a proxy. The holder's `Unlock` from that address was then refused, so none of them ever left.

**Cause.** A call that can end only by another call was let in like any other.

**Fix.** A `Lock` or `Campaign` is refused unless its client could still hold an eighth more than it does. A node checks that again when it charges the second stream.

| option | why not |
|---|---|
| Exempt `Unlock` and `Resign` from the limit | They would have no bound, and a holder also needs to write, and to renew its lease. |
| Keep an eighth of the share free | A client with one waiter would be refused at a busy node, as if it were greedy. |

Other streams, such as watches, can still fill a client's share. They end without another call.

**Test.** `TestWaitersForALockLeaveRoomForItsHoldersUnlock` in internal/server/proxy failed before, at a node and at a proxy.

**Cost.** One client can have a ninth fewer waiters.
