# chores-8: three small faults of the commands (one is open)

**Found by** an independent test of the operator's tools. 13136ef0 has all three.

**A variable was ignored in silence** if it was spelt `CAIRN-ENCRYPTION-KEY-FILE`, or kept a shell's `export` or a quote. `cairn init` then made a plain cluster. Only names that began with `CAIRN_` were checked.
Those slips are now undone before the check. `TestAMistypedVariableIsRefusedAndOthersAreNot` in cmd/cairn failed before, for each.

**`cairn restore --revision` refused a confirmed revision that had yet to be uploaded,** and named an older one. It waited only for the present or for a time.
It now waits for a revision beyond the head too, so one that will never come can take a lease to be refused. `TestARestoreWaitsForAConfirmedRevisionToBeUploaded` in test/e2e failed before.

**Open: a restore or an import that is killed just after it has put the head fails when it is run again,** with `the bucket already holds a cluster`. That cluster is whole. No fix was tried, and it has no test.
