# F30: The bucket keeps growing while no key changes (open)

**Found by** a tester of the core, with real processes and no fault.

**How it shows.** 500 clients renewed key leases, and no key changed. With 5 s of retention the bucket went from 55 to 156 objects in 100 s, and the floor stayed. With one put a second it stayed under 50.
With the default flags that is a chunk a second, until a retention after the next write.

**Cause.** A watch may start at the compaction's revision, so the floor must be before that revision's entry. While no key changes, that is the last revision, and history has no gaps from the floor on.

**Why it is open.** No fix was built. Letting the floor pass that entry would refuse a watch that etcd serves. Keeping it apart from the run of chunks touches every reader of history,
where a mistake is a missed event. A revision that changes nothing would be a gap to clients that count them.

**Test.** `TestTheFloorRisesThoughNoEntryChangesAKey` in internal/archive, marked.
