# Q4: A test waited for ever if two events came in one response

**Found by** a review of the changes to the API and the proxy.

**How it showed.** `TestARequestWithTrailersDoesNotEndItsConnection` in internal/server/etcdapi hung once on a busy machine, until the package timed out.

**Cause.** The test's. It wrote twice, and waited for two lines of JSON. A watch that is a moment behind gets both events in one, as with etcd.

**Fix.** It counts events, and fails on a line that has none. It then passed 6,000 runs, in 41 of which both events came in one line.

**Cost.** None.

**Read again.** The test is stricter than it was: any two lines used to do.
