# edges-3: a store that was full by memory refused to make a value smaller

**Found** by an independent test of the limits. To replace 100,000 bytes with 7 got `NOSPACE`.

**Cause.** Only values of up to 256 bytes are in memory, so that write added 7 bytes to the bound that had been reached.

**Fix.** A write that makes the data smaller may take the keys an eighth past their share of the memory. Without any bound, such writes could double it.

**Cost.** That eighth, which is at most 5.5% of a node's memory. **Left.** Beyond it they are refused again.

**Test.** `TestAStoreThatIsFullByMemoryLetsLargeValuesBecomeSmall` in internal/kv/store.
