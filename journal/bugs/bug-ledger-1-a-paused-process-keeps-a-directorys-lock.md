# ledger-1: a paused process kept the lock of a `file://` bucket

**Found by** an independent test of the core. It is fixed for a process that only reads, and open for one that writes, as known issue 90.

**How it showed.** A `cairn verify` that was suspended during a listing stopped a single node's writes. A leader that was paused during a put kept the other nodes from taking over. It took 100 to 1,000 pauses to meet the lock.

**Cause.** A put holds the directory's `flock` from its test to its rename. A listing held it too, since some file systems skip a name that is replaced while their directory is read. Nothing can take the lock from a process that is stopped.

**Fix.** A process takes no lock until it first writes. It reads a directory three times instead, and joins the names. A name is then missed only if it is replaced, and skipped, in each of the three. A node has written its record before any listing that the protocol relies on, so those are exact as before.

**Cost.** A reader reads each directory three times, which is little beside its `stat` of each file.

**What stays open.** A writer that is stopped within those microseconds still holds up the others. This design was worked through, and not built: a writer that has waited for the lock deletes its rivals' drafts, so that their renames fail, and goes on without the lock.
That is safe only if every writer deletes its rivals' drafts before it tests its condition, and v0.5.0's do not. In a rolling restart, an old node could take the lock as its holder woke up, and win the same version of the head as the one that had gone round the lock. That would trade a stall for two leaders.
It needs two releases, of which the first only deletes the drafts, and another way to make a node's listings exact.

**Tests.** `TestAProcessThatOnlyReadsNeverTakesTheLock` fails without the fix. `TestAWriterThatIsStoppedHoldsUpNoOther` is marked.
