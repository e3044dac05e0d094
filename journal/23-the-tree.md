*Since [520](520-updates-off-the-tree.md) the tree holds slots, and only a creation or a deletion edits it.*

# A tree of our own for the keys

**The problem.** Every entry makes a new immutable state, so every write copies a path of the tree. The plan was
`tidwall/btree`, whose copy-on-write suits an occasional snapshot. We also need a range's count without a scan
(Kubernetes asks for it with every page), for which it has no rank query, and states that any goroutine may
branch from, while its `Copy` writes to the original.

**Options.** Garbage per write of a random key among 600,000
(`go test ./internal/kv/store -run xx -bench AlternativeKeys` at bd13f98, "store: measure a library B-tree for keys, and a
tree for request ids"):

| | bytes | allocations |
|---|---|---|
| tidwall, degree 4 | 1,457 | 30 |
| tidwall, degree 8 | 1,824 | 22 |
| tidwall, degree 16 | 2,563 | 18 |
| tidwall, degree 32 | 3,325 | 14 |
| ours, 16 wide | 949 | 13 |

Ours is under 300 lines, and has one way to change: apply a sorted batch, copying each touched node once. That serves a
single put, a large deletion, undoing records for a past read, and renewing leases.

**The width.** A whole compare-and-set (`-bench Swap/identified`, with `fanout` edited):

| width | bytes | allocations |
|---|---|---|
| 8 | 1,849 | 24 |
| 16 | 1,913 | 20 |
| 32 | 2,169 | 18 |

It matters less than we expected. We kept 16. Both comparisons are of garbage only: they have not been timed.

**Where it stands** (`go test ./internal/kv/store -run xx -bench . -cpu 4`; one run, on a shared 32-core Xeon):

| | |
|---|---|
| decide, encode and apply a compare-and-set with an id, collection included | 8.0 us |
| count a random range | 2.9 us |
| load 600,000 keys, all leased, and a million request ids | 0.24 s |

We had hoped for half of the first figure: at 30,000 writes a second it is a quarter of the lock's time. The
likeliest cause, not yet profiled, is that each comparison follows three pointers to reach a key's bytes.
