# unshown-N13: Restarted nodes dropped their log for a clone

It was known from reading as K101.

**Who found it.** An independent test of the known bugs that no test showed.

**How it showed.** Twenty writes were confirmed while the bucket refused puts, and the nodes were restarted. Their endpoint then led to a clone that had a leader. They followed it, and nothing was left of the twenty.

**Cause.** A start judged the log by the first head that it read, which was the home's. After that the protocol dropped whatever a later history lacked, as it must after any takeover.

**Fix.** Whenever the log gives way, its unflushed end is [set aside first](../1340-setting-aside-what-is-not-proved.md). That covers a clone's leader that was let in as a peer, a restore, and a copy of the clone's backlog.

**Tests.** `TestNoUnflushedEntryLeavesTheDiskForAnotherHistoryUnseen` in internal/replication/protocol. `TestWhatARunningNodeDropsIsKeptForARecoveryUnlessTheBucketHasIt` and
`TestAStartSetsAsideALogThoughItsDiskHasNotedTheHeadThatDisplacesIt` in internal/node.

**Still open.** The script also counts the reads that the nodes answer at the clone, so it still exits with 1, now with all twenty writes left. The clone there has run on clones of the voters' disks, so its leader is a lawful successor by all that the nodes can see.

**Cost.** See the page above.
