# C1: a quiet watch whose stream kept breaking got no checkpoint

**How it showed.** The promise check found it, with package `client` at de2a8f9. After a failover and some resets, a watch that had missed nothing was ended by the compaction of a revision 31 s old.

**Cause.** A stream's first checkpoint came after 10 to 30 s, and each resumption began that wait again.

**Fix.** The first comes within a second, or as soon after that as the stream's watches have caught up.

**Test.** `TestAResumedStreamSoonGetsACheckpoint`, in internal/watch.

**Cost.** One more small message for each stream of package `client` or a proxy, soon after it opens.

**Attacked.** The change was read, and nothing found. Its test fails without the fix, and passed five times under the race detector on two busy cores.
