# watches-W3: a compare of a large range's values holds up other writes

**Found by** an independent test of watches and transactions, on v0.5.0.

**How it showed.** Beside 32 callers who compared 400,000 keys, of which one had a value over 256 bytes, another client's puts took 150 to 270 ms instead of 7. Nested compares, or more than 16, took them to 19 ms.

**Cause.** The scan that works such a compare out beside the log gave up at any value that was not at hand. It also declines nested compares, and more than 16.

**Fix.** In part. The scan and the decision now share `compareAtHand`, so a size that settles the compare is enough. The rest is open, as known issue 101: a compare by order or with a value of the same size, a nested one, and more than 16. The first needs a scan that loads values, and the others a verdict for each compare, where `Operands` has one for all. Neither was tried.

**Test.** `TestAScanGoesPastALargeValueWhoseSizeSettlesTheCompare` in internal/kv/store failed before the fix. `TestNoCompareOfALargeRangeIsLeftForTheLogToWaitFor` is marked.
