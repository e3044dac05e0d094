# H2: No snapshot is taken while each node lacks another value (open)

**How it shows.** Three objects are missing from the bucket, and each node's cache has lost a value of a different one. Two nodes still serve each key.
The lease goes round six times, and no snapshot follows, so the bucket stays without those values.

**Cause.** A snapshot is made from one node's cache and the bucket. [V6](bug-V6-only-the-followers-had-the-value.md) looks for a node that has every value.

**What was tried.** No fix. Nodes would have to ask each other for values, which needs a new message.

**Test.** `TestASnapshotIsTakenThoughEachNodeLacksAnotherDamagedValue` in test/faults, with `-known`.
