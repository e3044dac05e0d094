# L9: a healthy voter ended its watch streams

**How it showed.** Under load, a voter that was not cut off ended its watch streams with "the cluster is going on without this node". Clients resumed, and missed nothing.

**Cause.** That run was not repeated, so this is the cause that reading found. A node counted as left behind 300 ms after it saw a new epoch in the head. If the answer to the winner's put is slow,
the other voters read the head before the winner knows that it has won.

**Fix.** A new epoch counts only if its holder is silent to this node. A flushed tip beyond the node's log counts as before.

**Test.** `TestANodeIsNotLeftBehindByAWinnerThatHasYetToSpeak`, of the rule alone, failed before. `TestWatchersLeaveANodeThatTheClusterHasLeftBehind` guards the other side.

**Cost.** A node that is cut off, and has never heard the winner, keeps its watchers until the winner's first flush.

**Attacked.** By reading only. A node that is cut off is still left behind at the winner's first flush, which even an idle winner makes for its opening entry.
