# known-N27: a long list that moves to another node reads the bucket for most pages

**Open,** with known-J21. **Found by** a review of what earlier pages had left, here [770](../770-a-list-that-did-not-end.md#what-is-left).

**How it shows.** All 2,000 keys of a list changed in random order, and the list went on at a node that had only the bucket, and too little room to fetch all ahead. Each of its 20 pages read the bucket, 2,656 times in all. The answers are right.
The lists of 4 and 40 GB were not run again.

**Cause.** A view lives on one node. Elsewhere each changed key's old version is in the block of its next change, and a page's keys are scattered over all the blocks.

**Left to try.** Read the range in key order from the snapshot before the revision. No fix was tried.

**Test.** `TestAListThatMovesToAnotherNodeDoesNotWaitForTheBucketAtMostPages` in `internal/server/etcdapi`.
