# watches-W2: writes whose compare held waited in the losers' line

**Found by** an independent test of watches and transactions, on v0.5.0.

**How it showed.** Transactions that were guarded by one key, and wrote others, took three times as long beside a few callers with a stale revision.

**Cause.** `swapOf` took any compare of one key's revision for a compare-and-set. Only one of those can win at each version, so the rest stood aside. But a guard's version never changes.

**Fix.** A transaction is a rival only if it puts or deletes the key that it compares. Stale guarded writes are therefore no longer paced.
On a key that does change, an attempt whose compare holds [waits only for the one ahead of it](../1520-one-turn-for-each-key.md). The script that found this now gives 549 ms beside the stale callers, and 572 ms alone.

**Test.** `TestWritesThatOneKeyGuardsDoNotStandAsideForItsLosers` in internal/server/etcdapi, which failed before the fix.
