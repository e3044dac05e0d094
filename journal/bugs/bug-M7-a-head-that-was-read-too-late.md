# M7: a test read the old head too late

**How it showed.** `TestAPausedLeaderConfirmsNothingOnTheHeadThatItLastKnew` waited in vain for the nodes to notice a rollback.

**Cause.** The test's. It read "the old leader's head" in a race with the takeover, and so sometimes put the newest head back, which is no rollback.

**Fix.** The followers are kept from the bucket until the head has been read, and the test checks whose head it is. Its leader timeout is a second, so that the leader is still the same at the pause.

**Cost.** None.

**Attacked.** Read by a second reader. It only adds a check, and is as strict.
