# F113: A read-only node that was behind a recovery called the current revision compacted

**Found by** a tester of the operator's tools, with real processes. [A1](bug-A1-a-watcher-from-further-ahead.md)'s fix caused it.

**How it showed.** The node could not read the bucket while `cairn recover` ran. A client listed at a member, watched from there at the read-only node, and got the compaction error. Nothing was missed, but that breaks promises 23 and 74.

**Cause.** A revision that is far ahead is taken for another history's. A member catches up before it says so, and a read-only node did not.

**Fix.** It first follows a head that it has read since the request came, or finds that the head is lost.

**Test.** `TestAReadOnlyNodeThatHasYetToSeeARecoveryDoesNotCallItsRevisionsCompacted` in test/recovery failed before. The tester's case passes.

**Cost.** There, a watch from another history is told so about two seconds later, and not while the bucket cannot be read. Later requests on its stream wait with it.

**Attacked** at b89f418 with the finder's case, which passes, and then with watches from another history at that node. One was told after 4.5 s under writes on a busy machine, 2 to 4 s after an outage had ended, and after 1.8 s with the head deleted.
One that waited did not hold up a clean stop, and a watch from the node's own revision was created at once in an outage. Nothing was found. The test failed 5 of 5 runs without the fix, and passed 10 of 10 with it.
By reading, it would pass without the fix if its first watch took over 2 s to arrive.
