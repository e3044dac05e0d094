# reports-U1: A restore gave up its own slow puts

**Found by** an independent test of the reports. On a store with puts of 1 s, which answers 409 to a second put of one name, `cairn restore` and `cairn import` never finished. v0.4.0 did.

**Cause.** A silent put gets a copy after 0.6 s. The store refused the copy, and after any failure but throttling the first request was awaited only while it moved. So each put was cancelled just before it would have succeeded.

**Fix.** A conflict shows that the store is at work on the first request, so that is awaited to its end.

**Not changed.** A copy that fails quickly for another reason, such as a refused connection, still ends a first request that is silent. That is how a dead path is left quickly.

**Test.** `TestASlowPutIsNotGivenUpBecauseItsOwnCopyConflictsWithIt`.

**Cost.** If the first put hangs in the store, the call waits for the limit on a stalled request. A new attempt would have been refused meanwhile.
