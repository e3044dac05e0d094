# A1: A watcher that came from a higher revision missed every change

**How it showed.** By reading the fix of [O2](bug-O2-revisions-used-twice.md). A new cluster need not be ahead of the one that its watchers last used: the clock that made it may have been behind, an operator may return
to an earlier cluster, or a source that had itself jumped may overtake its restore. Such a watch starts in the future. It was created, and then stayed silent.

**Cause.** Only the order of the jumps told one history from another, and only in one direction.

**Fix.** A watch from a revision such as the clock gives, over a million ahead of what the leader vouches for, is refused with the compaction error. Other future revisions are waited for, as in etcd.

**Still open.** Two histories can use the same revisions, and a watcher that crosses while they are within a million of each other is not told. A source that goes on at 3,000 writes a second is that close to
an idle restore for some minutes, and behind it until then. The fixed distance of 10^13 that a restore once had cannot be kept. Two commands that know nothing of each other can be ordered only by a clock, so the room between them is the time
between them. A finer unit would soon outgrow a JSON number, and etcd's watch request names no cluster.

**Tests.** `TestAWatcherFromAHistoryThatJumpedFurtherIsToldToListAgain` in internal/etcdapi, which failed before. What is open: `TestASourceThatHadJustJumpedAndStaysInUseForDaysUsesNoRevisionOfItsRestore` in internal/archive.

**Cost.** A difference from etcd, for a client that means to wait for such a revision. The response has no compaction revision.

**Attacked.** The refusal reached the stock client as the compaction error directly, through the proxy, through package `client` and through both, and another watch on the same stream was not ended.
