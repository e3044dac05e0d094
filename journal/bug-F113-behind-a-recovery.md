# F113: A read-only node that was behind a recovery called the current revision compacted

**Found by** a tester of the operator's tools, with real processes. [A1](bug-A1-a-watcher-from-further-ahead.md)'s fix caused it.

**How it showed.** The node could not read the bucket while `cairn recover` ran. A client listed at a member, watched from there at the read-only node, and got the compaction error. Nothing was missed, but that breaks promises 23 and 74.

**Cause.** A revision that is far ahead is taken for another history's. A member catches up before it says so, and a read-only node did not.

**Fix.** It first follows a head that it has read since the request came, or finds that the head is lost.

**Test.** `TestAReadOnlyNodeThatHasYetToSeeARecoveryDoesNotCallItsRevisionsCompacted` in test/recovery failed before. The tester's case passes.

**Cost.** There, a watch from another history is told so about two seconds later, and not while the bucket cannot be read. Later requests on its stream wait with it.
