# F30: The bucket keeps growing while no key changes

**Found by** a tester of the core, with real processes and no fault.

**How it shows.** 500 clients renewed key leases, and no key changed. With 5 s of retention the bucket went from 55 to 156 objects in 100 s, and the floor stayed. With one put a second it stayed under 50.
With the default flags that is a chunk a second, until a retention after the next write.

**Cause.** A watch may start at the compaction's revision, so the floor must be before that revision's entry. While no key changes, that is the last revision, and history has no gaps from the floor on.

**Fix.** The floor may rise to a snapshot at the compaction revision, once two snapshots are at it. The head then keeps a [prelude](../../docs/reference/formats/bucket.md#while-no-key-changes): the chunk with that revision,
and the snapshot and chunks before it, which have any previous values that it omits. So only chunks without a revision go that would have stayed. The three calls that read history by revision, and the search for a value,
turn to the prelude for that one revision. All other readers are as they were. A cluster that never had a key needs no prelude.

**Turned down.** Letting the floor pass that entry would refuse a watch that etcd serves. A revision that changes nothing would be a gap to clients that count them. Keeping the one chunk alone is simpler, since an event
at the compaction revision has no `prev_kv`. But a stalled watcher whose response was made before the compaction would be told of a later one that never was. Keeping the old index would need a second way to rebuild indexes.

**Tests.** `TestTheFloorRisesThoughNoEntryChangesAKey` in internal/storage/archive failed before. Those in `prelude_test.go` read the revision and its omitted values through takeovers, damage and a rebuild of the head.
`TestSizesAndFailuresNeverChangeAnAnswer` now has such rests too. `TestChunksOfRenewalsAreDeletedAndTheLastRevisionCanStillBeWatched` in test/e2e does it with real processes.

**Cost.** The bucket has version 8. A cluster at rest goes on keeping one snapshot from before the rest, as it did. A time within a rest can no longer be restored once it is older than both periods, as with any other history.
A leader reads the footers of the prelude's chunks once, and so does a node that needs an omitted value from them. If one of them is lost, the values in those before it are out of reach until it is put back.

**Attacked.** Nothing was lost or wrong. Four runs of real processes made 73 preludes while every read, transaction and watch was checked, with kills, wiped disks, damaged objects, a read-only node, little or no grace, and deletes that landed up to 20 s late.
`restore`, `recover`, a rebuild and `verify` worked on a prelude, also on one whose revision is a jump. A lost chunk of it was named, and read again once it was back. A watcher that stalls from before the compaction until there is a prelude was not tried.
One flaw showed: `cairn inspect chunk` did not find the prelude's chunk, and by its code `inspect objects` lists nothing of a prelude. The changed tests are as strict as before, and the simulation still catches the reworded mistake.

**A second fix,** for that tester's find. `cairn inspect objects` and `inspect chunk` now know the prelude, which the test in test/e2e checks.

**Attacked again** at e1b317d. `cairn inspect chunk` now prints the prelude's chunk. The sweep shares the changed code: `verify`, `restore`, a rebuild, and watches at wiped and read-only nodes still worked on a prelude, with no grace for deletes.

**A third fix,** for a bug that the first one made and CI found. `TestSizesAndFailuresNeverChangeAnAnswer` failed in 12 of 30 processes: `verify` missed a chunk of the prelude.
An earlier chunk of the prelude was still inside the head. It left the head with the floor, and so was never put. Now no prelude is made until those chunks are objects, which costs only that the floor rises later.
`TestAPreludeWaitsUntilItsInlineChunksAreObjects` shows the wait, and `TestAPreludeIsWholeThoughSomeOfItsChunksWereInsideTheHead` the loss. Both fail without it. The random test, which is unchanged, then passed 65 of 65 runs.

**Attacked** at 2b1ef41, with real processes, by an inline chunk, an uploaded one, and then a rest of renewals. `verify` found a chunk missing in 13 of 19 preludes before the fix, and in none of 107 with it.
Of those, 94 came with kills, emptied disks, late puts and lost replies. Each was also restored, and watched at the leader and at two read-only nodes. That tester did find [F114](bug-F114-verify-and-a-damaged-prelude.md).
