Replaced by [blocks of revisions](../406-blocks-of-revisions.md).

# A1: A watcher that came from a higher revision missed every change

**How it showed.** By reading the fix of [O2](bug-O2-revisions-used-twice.md). A new cluster need not be ahead of the one that its watchers last used: the clock that made it may have been behind, an operator may return
to an earlier cluster, or a source that had itself jumped may overtake its restore. Such a watch starts in the future. It was created, and then stayed silent.

**Cause.** Only the order of the jumps told one history from another, and only in one direction.

**Fix.** A watch from a revision such as the clock gives, over a million ahead of what the leader vouches for, is refused with the compaction error. Other future revisions are waited for, as in etcd.

**Still open.** Two histories can use the same revisions, and a watcher that crosses while they are within a million of each other is not told. A source that goes on at 3,000 writes a second is that close to
an idle restore for some minutes, and behind it until then. The fixed distance of 10^13 that a restore once had cannot be kept. Two commands that know nothing of each other can be ordered only by a clock, so the room between them is the time
between them. A finer unit would soon outgrow a JSON number, and etcd's watch request names no cluster.

**Tests.** `TestAWatcherFromAHistoryThatJumpedFurtherIsToldToListAgain` in internal/server/etcdapi, which failed before. What is open: `TestASourceThatHadJustJumpedAndStaysInUseForDaysUsesNoRevisionOfItsRestore` in internal/storage/archive.

**Cost.** A difference from etcd, for a client that means to wait for such a revision. The response had no compaction revision, which was [F81](bug-F81-a-refusal-that-nobody-heard.md).

**Attacked.** The refusal reached the stock client as the compaction error directly, through the proxy, through package `client` and through both, and another watch on the same stream was not ended.

**Tried.** Four other first revisions were built, and run against the open test and `TestEveryJumpPassesTheRevisionsOfAllThatWereMadeBeforeIt`.

| First revision | Outcome |
|---|---|
| the clock, but at least 10^12 past the source | The open test passes. Four of the six jumps go below revisions that were used, which is O2 again. |
| the clock, under a count of the jumps so far | The same. |
| 10^12 past the source, and a random distance more | The same. |
| the clock in tenths of a microsecond | Both pass, but only because the test stops after three days. The two meet after 23 days in place of 2.3, and revisions outgrow 53 bits in 2054. It was not kept. |

To go down is worse than what is open. It needs no coincidence, a revision that serves as a fencing token would go back, and etcd does not refuse a watch from the future.

**Why no first revision will do.** An import, or a restore of a cluster that never jumped, knows nothing but the time t, so it starts at some g(t). It must pass all earlier jumps. So a restore that ends at t starts below g(t),
whatever it knows of its source, and a source that jumped at s has at most g(t) - g(s) revisions of room. All of that room together is 2^53. A year at 3,000 writes a second takes 9.5 * 10^10, which fits 95,000 times:
to give that to any two jumps ten minutes apart would use up the revisions in under two years. And two commands that read the same time from their clocks, one of them wrongly, cannot know of each other.
So order, 53 bits and room for good cannot all be had. The histories would have to be told apart by more than a revision, and a stock client's watch sends nothing more.

**Read again.** The argument holds. It takes for granted that the source stays as it is, and so it must: a restore only reads it (promise 49), and a jump of its own would end its watches (23). To refuse every watch from the future
would only narrow the window, since the two histories still share the revisions that the restore has used.
