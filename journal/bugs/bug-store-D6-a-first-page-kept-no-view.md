# store-D6: a list's first page kept no view

**Found by** an independent test of the store and its history.

**How it showed.** More than `--recent-bytes` was written between a list's first two pages. The second needed the bucket, and failed when that was down.

**Cause.** A view was kept only when it took work to make, which the present and the newest revisions do not.

**Fix.** A page in key order that has more to come keeps its state. Many first pages have no second, so those have 16 places of their own, and come last when memory is short. A second page moves its view among the others.

**Cost.** A list that is given up keeps its view for 30 s, within the budget that views had, and puts off the cache's sweep for as long. If over 16 first pages at other revisions come between a list's first two, it reads the second as before.
So does a list whose pages are inside transactions.

**Tests.** `TestTheSecondPageOfAListNeedsNoBucket` in `internal/server/etcdapi`. `TestFirstPagesDoNotDisplaceAListThatIsUnderWay` in `internal/storage/history` guards the lists that were safe before.
