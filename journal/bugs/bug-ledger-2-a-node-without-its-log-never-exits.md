# ledger-2: A node that lost its data directory in an outage never exited

Found by an independent check of the promises.

**How it showed.** A follower's directory was deleted, and the bucket stayed out for 30 s more. A minute after the outage the process still ran, with no vote, so no supervisor restarted it.

**Cause.** Such a node exits only once it has left the cluster. It tried that once, with the limit of a clean stop.

**Fix.** After a failed try it logs why, waits until it is out of the voters, and tries again. The pause doubles, since a node that has the last copy of some data fails each time.

**Test.** `TestAFollowerWhoseDataDirectoryIsDeletedStopsAfterALongOutage` in test/e2e.
