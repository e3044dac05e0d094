# waits-4: one error said both that a write was applied and that it was refused

**Found by** a reading of the code, and as tally-1 by an independent check of the promises.

**How it showed.** In a test, a repeat of an applied write reached a node that could not catch up while writes had stopped.
It was told `applied at revision 2, but its response is not available: refused, not applied: ...`. A caller that looks for the second phrase would make the write again.
Real processes show it at a restarted node while a takeover is held up. That script passes after the fix.

**Cause.** The reason why a response is missing was quoted whole, also if it was the refusal of that one copy.

**Fix.** `requestid.Applied`, which makes every such error, leaves out the words of a refusal.

**Test.** `TestARepeatOfAnAppliedWriteIsNotCalledRefusedByANodeThatCannotCatchUp` in internal/server/etcdapi failed before.
