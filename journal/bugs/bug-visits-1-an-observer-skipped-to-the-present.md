# visits-1: An observer skipped winners that no compaction had taken

**Found by** an independent test of the clients, with real processes.

**How it showed.** An observer read late, and a compaction came at the 250th of 300 values. It got the 30th and then the 300th, with no error. One that met a damaged chunk skipped to the present too.

**Cause.** `Observe` took every cancellation of its watch for a reason to look at the present. So did its read of an earlier winner, if a compaction overtook that.

**Fix.** It goes on from the revision that the cancellation names, and a read that is overtaken is made again at the oldest revision that is left. Damage ends the call with `DataLoss`.
A lock's waiter uses the same watch, and rightly looks at the present.

**Cost.** An observer that needs a damaged chunk fails, where it went on.

**Tests.** Both in internal/server/etcdapi/observe_test.go failed before. The read that is overtaken has none.
