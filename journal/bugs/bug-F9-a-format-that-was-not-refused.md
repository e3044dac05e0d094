# F9: A bucket of the previous format was not refused

**Found by** a tester of the operator's tools, with real processes of two builds.

**How it showed.** A node was started on a bucket from before [J4](bug-J4-a-leader-that-is-a-day-ahead.md)'s second fix. It panicked at a token's record, or called the snapshots damaged and wrote to the bucket.

**Cause.** That fix raised the versions of the store's meta and of the peer transport. Only the head's is checked before a node goes on.

**Fix.** The bucket's format is 6. A comment at the meta's version says to raise both.

**Test.** `TestAnAlteredHeadIsRefused` in internal/format/head now refuses format 5, and fails with the format at 5.

**Cost.** None more: that data could not be read before either.

**Attacked** at 785a99f, with real processes. Without its head, such a bucket still passed: [F70](bug-F70-another-format-without-its-head.md).
The same tester found the mistake made again: 112b8ef changed the meaning of `surveyed` within format 6, so later nodes took a head that cd98519 had rebuilt for an older one. Nothing was lost.
The format has been raised since, and builds from before that refuse the bucket or find nothing of theirs in it.
