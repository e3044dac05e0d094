# record-A2, also watches-W4: a paused list lost its view when another list of its revision ended

**Found by** an independent check of a record of requests, and by a test of watches, on v0.5.0.

**How it showed.** After a pause of 45 s, the next page needed the bucket on every node, and so failed in an outage.

**Cause.** Lists of one revision share a view, and the end of any stopped the wait for all.

**Fix.** An end no longer shortens the wait. It only makes the view the first to give way when room is short. Counting lists was turned down: pages carry no list's name, go to any node, and the news between nodes has only revisions. The cost is that a finished list's view, and the values that it alone needs, may stay for two minutes instead of 30 s, within the same bounds on memory and disk. A list whose first page was read inside a transaction is still not awaited.

**Test.** `TestEveryNodeAwaitsAListForTwoMinutesThoughAnotherOfItsRevisionEnds` in internal/storage/history, which failed before the fix. It replaces a test that wanted a view gone 31 s after any end, and keeps its other claim, that none outlasts two minutes.
