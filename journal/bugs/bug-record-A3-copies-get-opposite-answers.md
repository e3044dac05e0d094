# record-A3: two copies under one id got opposite answers

**Found by** an independent check of clients' records, with real processes.

**How it showed.** A compare-and-set with `cairn-repeat: false` failed. The key changed, and a second copy succeeded and wrote.

**Cause.** A first copy that changed nothing was not logged.

**Fix and cost.** Those of [record-A9](bug-record-A9-a-first-copy-is-refused-though-applied.md): it is logged.

**Test.** `TestEveryCopyGetsTheAnswerOfAFirstThatChangedNothing` in internal/server/proxy failed before, at a node and through a proxy.
