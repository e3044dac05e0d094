# watches-W5: a watch from the future is told a revision that does not exist

**Found by** an independent test of watches, on v0.5.0.

**How it showed.** At revision 1, a watch from 1000 is created with 999 in its header, where etcd has 1. The manual listed only that a header may be older than the store's revision.

**Cause.** That is [the fix of F23](bug-F23-created-behind-its-start.md): a client that resumes after the revision of any header would otherwise get events from before its start.

**Fix.** The behaviour stays, and the compatibility page now lists it. No header can be both the store's revision and safe to resume after, and the manual promises the second to every client, so choosing by user agent would break programs that follow it.

**Test.** `TestAWatchIsCreatedAtNoRevisionThatItHasYetToReplay` in internal/server/proxy has the case.
