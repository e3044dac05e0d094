# V2: Ready without its values

**How it showed.** With one damaged chunk, each machine was replaced after the one before had said that it was ready. The last copy of a value went with the third.
A few seconds of errors from the bucket also made a node ready without its values.

**Cause.** A node was ready once its first attempt to fill the cache had ended, however it ended, and stayed so.

**Fix.** A member keeps a list of the live values that it neither holds nor has read from the bucket, and is not ready while that has any.
The list is made again whenever it restores or loses cached values. It reads, once, what its cache has no room for. A value leaves the list when its key
changes. `/readyz` counts the values and the log names the first key, since the HTTP port is never shown keys.

Clients' choice of a node does not follow the list: a value that is lost everywhere would make every node look unfit, and its key could not be put again.
They do now avoid a new node for as long as the bucket fails its first refill.

**Test.** `TestANodeLacksItsValuesUntilItHasReadEachLiveOne` in `internal/history`. Both original reproductions pass.

**Cost.** A node whose cache is too small reads all values before it is ready. One that loses its cache is not ready until it has it back.
A value that is lost for good keeps the nodes that lack it unready until its key is put or deleted. They serve meanwhile.

**Attacked.** Six parts of the fix were taken out in turn, and the tests noticed two. `/readyz` could have ignored the list, a member kept none, or a failed refill counted as warm.
`TestANodeIsNotReadyWhileItLacksAValue`, `TestAMemberThatHasRestoredDoubtsItsValues` and one more check now fail for those three. No test notices if a node without room reads its values again at a later marking.

**Still open.** A node whose cache was full at its last refill does not read the values that it drops later. It stays ready though the bucket has lost one.
`TestANodeWithAFullCacheLacksALaterValueThatItNeitherKeptNorRead` is marked as expected to fail. No fix was tried.
