# H2: No snapshot is taken while each node lacks another value (open)

**How it shows.** Three objects are missing from the bucket, and each node's cache has lost a value of a different one. Two nodes still serve each key.
The lease goes round six times, and no snapshot follows, so the bucket stays without those values.

**Cause.** A snapshot is made from one node's cache and the bucket. [V6](bug-V6-only-the-followers-had-the-value.md) looks for a node that has every value.

**What was tried.** Three designs were thought through, and none was built. Each risks more than this bug, which loses nothing while the nodes run, and which one put for each key mends.

- The leader asks the others for a value. That takes a new request and reply between nodes, with values of any size on the links that carry the heartbeats.
- A node that has the value puts the key again. That changes its revision, which wakes watchers and fails compares that should pass.
- A snapshot leaves the value out. The floor could then rise past the damaged object, and putting that back would no longer help.

**Test.** `TestASnapshotIsTakenThoughEachNodeLacksAnotherDamagedValue` in test/faults, with `-known`.
