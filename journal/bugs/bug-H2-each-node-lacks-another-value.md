Superseded in part by [410](../410-looking-for-damage.md).

# H2: No snapshot is taken while each node lacks another value

**How it shows.** Three objects are missing from the bucket, and each node's cache has lost a value of a different one. Two nodes still serve each key.
The lease goes round six times, and no snapshot follows, so the bucket stays without those values.

**Cause.** A snapshot is made from one node's cache and the bucket. [V6](bug-V6-only-the-followers-had-the-value.md) looks for a node that has every value.

**Fix.** The values travel by way of the bucket. A process that cannot take a snapshot for the second time finishes it without the values that it lacks, and the head names that as its
[salvage](../../docs/reference/formats/bucket.md#damage). That is one more place to look for a value, and nothing else. The next leader reads from it what it lacks, and takes a whole snapshot or a fuller salvage.
A part is never packed again with other values, since a put that failed may yet land.

**Turned down.**

- The leader asks the others for a value. That takes a new request and reply between nodes, with values of any size on the links that carry the heartbeats.
- A node that has the value puts the key again. That changes its revision, which wakes watchers and fails compares that should pass.
- An ordinary snapshot leaves the value out. The floor could then rise past the damaged object, and putting that back would no longer help.

**Tests.** `TestASnapshotIsTakenThoughEachNodeLacksAnotherDamagedValue` in test/faults failed before, and now has its snapshot from the fifth leader. Those in internal/storage/archive's `salvage_test.go` add values that only one node has,
one that none has, and failed puts.

**Cost.** The bucket has version 9. If no node has a value, each process uploads the data about once for each damaged object, and the lease goes round again after each. In return the other values of that object are safe again.
A head that is rebuilt names no salvage. Its objects stay until the floor has passed the rebuild, but are not read.

**Attacked.** Nothing was lost or wrong. With three values on one node each, five takeovers and two salvages led to a snapshot, from which wiped nodes served all three. Three checked runs that kept removing a third of the chunks and snapshots' objects, and rotting every cache, made 15 salvages.
The cost is real: with 20 lost chunks whose values no node had, 192 s saw 78 takeovers and 42 salvages, where there had been 6 takeovers. No put failed. By its code `cairn inspect objects` does not list a salvage. The test lost only its mark.

**A second fix,** for that tester's find. A process now writes two salvages at most between snapshots, where it wrote one for each of 64 objects: `TestManyLostObjectsDoNotCostASalvageEach`. `cairn inspect objects` lists the salvage.

**Attacked again** at e1b317d. With 20 lost chunks whose values no node had, there were 14 takeovers and 5 salvages in 20 s, and then no takeover for 70 s. No put failed, and every node served the three values that one each had held.
With six such values on each node, in 18 lost chunks, two salvages still led to a snapshot, from which wiped nodes served all 18.
