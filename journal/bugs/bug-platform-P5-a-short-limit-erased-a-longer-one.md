# platform-P5: a short `--for` limit erased a longer one

**Found by** an independent test of the product as a platform, on v0.5.0.

**How it showed.** After `--keys 2 --for 1h` and then `--keys 100 --for 2s`, the prefix had no limit five seconds later.

**Cause.** A stored bound has one amount, its end, and one lasting amount to come back to. A second temporary bound overwrote the first.

**Fix.** A temporary bound that would end before the one that it replaces is refused, with what to do instead. A stack of bounds would need a new format of the log, and an upgrade that is more than a restart. To bring back the longer bound for good would be as wrong as to lose it. The verdict reuses the refusal `LeaseExists`, so a node of v0.5.0 that passes it on names a lease.

**Test.** `TestAShortBoundDoesNotEraseALongerOne` in internal/kv/store, which failed before the fix.
