# L2: a refused watch used up an id after a move

**How it showed.** Through the proxy or package `client`, once a stream had moved, the watch after a refused one got an id one higher than etcd gives it.

**Cause.** After a move the ids are chosen before the node answers, and a refusal did not give its id back.

**Fix.** It does, if no later id has been chosen. A caller that sends more requests before the refusal arrives still sees a gap, since those have their ids already. No id is ever given twice.

**Test.** `TestARefusedWatchUsesUpNoIDAfterAMove`, which failed before.

**Cost.** None.

**Attacked.** By reading, and the test fails with the fix turned off. No way to give an id twice was found.

**Still open.** `TestARefusedWatchUsesUpNoIDAfterAMoveThoughTheNextIsOnItsWay` shows the gap, and is marked as expected to fail. No fix was tried.
