# errands-3: With a `--flush-interval` above the lease, backup, restore and undo failed

**Found by** an independent test of the operator's tools. On a healthy cluster they gave up after 27 s, and advised a recovery. In 13136ef0 the undo failed too, and the others left writes out with a warning.

**Cause.** The proof that the bucket has every confirmed write waited for one lease, though the head was being renewed.

**Fix.** It gives up after a lease only if the head has stood still for that long. A leader that renews it gets ten minutes, and the error then names the flag.

**Weighed.** To flush within every lease: that would take back what the flag saves. To wait without a bound: a leader may renew and never flush.

**Left.** No head tells the interval, so with one of over ten minutes the commands still fail, unless a flush falls into their wait.

**Test.** `TestALeaderThatRenewsItsHeadHasLongerThanALeaseToFlush` in internal/storage/archive.

`TestTheToolsWaitForALeaderThatFlushesEveryQuarterOfAnHour` shows what is left, and is marked.

**Fixed since.** A node's record has its interval, and a leader gets that long and ten minutes more. The record is read only once the ten minutes have passed. The test now gives its leader such a record, and is no longer marked.
