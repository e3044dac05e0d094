# chores-8: three small faults of the commands

**Found by** an independent test of the operator's tools. 13136ef0 has all three.

**A variable was ignored in silence** if it was spelt `CAIRN-ENCRYPTION-KEY-FILE`, or kept a shell's `export` or a quote. `cairn init` then made a plain cluster. Only names that began with `CAIRN_` were checked.
Those slips are now undone before the check. `TestAMistypedVariableIsRefusedAndOthersAreNot` in cmd/cairn failed before, for each. An independent test (wears-5) found that this had missed etcd's variables and an indented `export`, which it now covers.

**`cairn restore --revision` refused a confirmed revision that had yet to be uploaded,** and named an older one. It waited only for the present or for a time.
It now waits for a revision beyond the head too, so one that will never come can take a lease to be refused. That refusal does not say that the nodes may still have the revision. `TestARestoreWaitsForAConfirmedRevisionToBeUploaded` in test/e2e failed before.

**A restore or an import that was killed just after it had put the head failed when it was run again,** with `the bucket already holds a cluster`, though that cluster was whole and its own.
A first head with no identity now counts as an interrupted run. If its history starts at the very position that is to be written, checksum included, the second run gives it its identity and reports it.
Otherwise it is refused with that cluster's id and revision. That is also what a restore of the present gets if its source has gone on since: `--revision` then finishes it. Once the identity is written, the run counts as finished.
`TestARunThatIsInterruptedAfterItsHeadIsFinishedOnlyByItsLike` in internal/storage/archive/bootstrap failed before.
