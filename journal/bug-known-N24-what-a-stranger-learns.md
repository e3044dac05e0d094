# known-N24: a caller without credentials learns two revisions

**Open.** **Found by** [an earlier test of what a user meets](470-breaking-the-fixes.md). With authentication on, an empty transaction gives such a caller the store's revision, and `auth status` that of the users. Neither shows a key.

**Cause.** Rights are checked for each key that a call names, and these name none.

No fix was tried. That callers on loopback are trusted while authentication is off stays as it is, since etcd's users rely on it.

**Test.** `TestACallerWithoutCredentialsLearnsNoRevision` is expected to fail.
