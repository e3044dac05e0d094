# edges-2: twenty other reads with a limit took a list's view

**Found** by an independent test of [store-D6's fix](bug-store-D6-a-first-page-kept-no-view.md). A list of 101 keys got its first page, and others made 20 reads with a limit. Its second page then failed in an outage of the bucket.

**Cause.** Every read with a limit leaves a view, and a node kept 16 of those whatever they cost. Promise 126 speaks only of memory.

**Fix.** More are kept while what they do not share is estimated at under a quarter of the room for views.

**Cost.** That memory.

**Still open.** There are 512 at most, since a read looks through them under the history's lock. On real nodes a second page was served in an outage after 300 other lists, and timed out after 700.
To lift that bound was tried. With 20,000 views each such read held the lock, which every write needs, for 90 µs, against 2 µs with 500. A fix needs views that are found, weighed and expired without a scan.
`TestTheSecondPageOfAListNeedsNoBucketHoweverManyOthersBegin` in internal/server/etcdapi is marked.

**Test.** `TestTheSecondPageOfAListNeedsNoBucket` in internal/server/etcdapi.
