# core-1: a write that root had called off was answered with success

**Found by** an independent check of clients' records, on three nodes with users.

**How it showed.** A copy of root's write was at a node while root's `Resolve` of its id committed. `Resolve` said "never", which was true. A transaction was then answered with its failure branch, and a revocation with success. Neither was applied.

**Cause.** Root's fence is logged as `FencedForAll`, and a node gives an entry's verdict to whichever of its calls has that id. The table of errors had no row for that verdict, and `submit` took the missing row for no error.

**Fix.** The row is there. Every refusal goes through `errorFor`, which never returns nil: one that it does not know is an unknown outcome. A read's refusals had the same look-up, and use it too.

**Cost.** None.

**Test.** `TestNoRefusalPassesForSuccess` in internal/server/etcdapi gives a write each refusal in turn, and failed before.
