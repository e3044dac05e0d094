# tools-2, tools-3: `cairn adopt --from` made a second home from an original that had moved on

**Found by** an independent test of the operator's tools, with real processes.

**How it showed.** A cluster moved from a to b, and on to c. The first move's command was run again, and opened b. Or a moved to another store under its own name, was copied to a third, and was adopted there too.
Each time two clients won one compare-and-set.

**Cause.** Only the closing of the bucket in `--from` was looked at, and that named no endpoint.

**Fix.** A closing [names the endpoint](bug-known-N4-adopt-can-leave-two-homes.md). A bucket that is closed is opened only from the home that it was closed for.

**Cost.** To undo a move, give the new home by the endpoint that the move used. A closing by an earlier release still names none.

**Tests.** `TestAMoveThatIsRunAgainDoesNotReopenAHomeThatALaterMoveHasClosed` and `TestASecondCopyIsNotAdoptedOnceTheClusterHasMovedToTheFirst` in internal/storage/archive/identity.
