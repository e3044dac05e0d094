# A list that moves after a compaction

**How it showed.** Through the proxy, a `RangeStream` that named no revision failed as compacted if it had to move after a compaction. On one node it finishes.

**Cause.** The rest of the list is asked for at the revision of its beginning, and that request's error was passed on as the caller's own.

**Fix.** The stream ends as `Unavailable`, and says to list again. That is what a caller gets whose node dies, and one that named no revision is ready for nothing else.
The list cannot be finished: only the node that began it kept that revision, and the rest at a later one would be a list of no revision at all.

**Test.** `TestAListThatMovesAfterACompactionIsToldOfItOnlyIfItNamedARevision`. It replaces the original reproduction, which wanted the list to finish, and now meets this refusal.

**Cost.** None.

**Attacked.** A second reader compared the test with the reproduction. The finding itself offers this refusal as a fix. The test had lost the control, a list that does not move and must
finish, and did not check that the error is one to try again after. It now has both.
