# O15: An empty answer passed for an empty listing

**How it showed.** A faulty proxy or store answered a listing with status 200 and no body, or a page of its own. Listings are what keep a node from founding a cluster over one that has lost its head.

**Cause.** The SDK reads any such body as a last page with no objects.

**Fix.** A page must say that it is the last, or give the token of the next. Otherwise the request has failed, and is tried again like any other.

**Test.** `TestOnlyAWholeListingPassesForOne` in bucket/s3. The original reproduction passes.

**Cost.** A store that leaves `IsTruncated` out of its listings cannot be used.

**Attacked.** Read. The test, which also has a listing that is cut short, fails with the fix reverted.
