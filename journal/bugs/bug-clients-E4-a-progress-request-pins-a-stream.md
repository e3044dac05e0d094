# clients-E4: a progress request kept a watch stream from moving back to its zone

This is also record-A2.

**Found by** an independent test of the clients, and by an independent check of clients' records, both with real processes.

**Cause.** A stream counted one answer for each request, and moved only when none was owed. A node drops some requests, and answers several as one.

**Fix.** Such a request does not hold up a move, since the next node is asked again.

**An attempt that failed.** To leave these requests out of all that a stream waits for. A node that sat on one was then never probed, and `TestANodeThatCanBeHeardIsLeftIfItDoesNotAnswer` failed.

**Cost.** A caller whose request was dropped may get one notice after the move.

**Test.** `TestAStreamMovesToAPreferredNodeThoughAProgressRequestWasDropped` in internal/server/proxy failed before.
