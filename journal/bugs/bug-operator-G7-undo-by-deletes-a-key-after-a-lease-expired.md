# operator-G7: `undo --by` deleted a key after a lease had expired

**Found by** an independent test of the operator's tools, on v0.5.0.

**How it showed.** A service overwrote root's key on a lease, crashed, and put it again after the expiry. The undo deleted the key, and exited with 0.

**Cause.** An expiry has no user, and so passed for another user's deletion.

**Fix.** An expiry counts with the put that named the lease. [Page 1361](../1361-an-undo-that-does-not-guess.md) has the rule, the options and the cost.

**Test.** `TestAnUndoByUserLeavesEachKeyAsItWouldBeWithoutThatUserOrNamesIt` (internal/tool/undo) runs 600 random histories beside a model that leaves the user out. It fails with the old rule put back.
