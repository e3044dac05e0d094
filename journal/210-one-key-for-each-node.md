*Since [520](520-updates-off-the-tree.md) the tree holds slots, and only a creation or a deletion edits it.*

# A search reads one key for each node

**The problem.** With heartbeats alone (`go run ./bench heartbeats`) the leader's step, which is serial, is the limit. A profile of three
nodes at 300,000 keys, on a busy machine, gave it 16 us a write: 5.2 in finding the key, three times over, 2.9 in copying its path, and
at most 1.4 in anything else. Four fifths of the search were `fetchKeys`, which read every key of each low node so that the waits for memory overlapped.

**Our wrong guess** was that copying a path for each entry was the cost, and that the cure was to build only the states that someone sees.

**Options.** Each row is `go test ./internal/kv/store -run xx -bench Swap/identified -benchtime 400000x -cpu 4`, three runs in
turn, on a busy machine. It decides, encodes and applies a compare-and-set among 600,000 keys, collection included.

| | us | bytes | allocations |
|---|---|---|---|
| before | 11.6 to 13.6 | 2,360 | 24 |
| "store: find a key by each node's critical bits, and drop fetchKeys" | 8.5 to 9.0 | 2,696 | 18 |
| and "entry: allocate a version together with its bytes" | 7.7 to 7.8 | 2,696 | 17 |
| and "store: look a key up once for its compare and its put" | 7.5 to 7.6 | 2,712 | 17 |

All three stay. The first also replaces a key in the same descent that finds its previous version, with one allocation for each level.
These gained too little over the last row, which is in brackets as it ran beside them, and were taken back:

| | us | bytes | allocations |
|---|---|---|---|
| "store: try a node's first key in the node itself" | 7.7 to 8.2 (7.7 to 7.9) | 2,872 | 17 |
| "store: try nodes twice as wide instead" | 7.4 to 8.1 (7.7 to 7.9) | 3,224 | 16 |
| "store: measure, incorrectly, what editing the top levels in place could save" | 6.3 to 6.9 (6.6 to 7.0) | 2,200 | 15 |

The last stands for a state for each step instead of each entry. A step's hundred writes share only the top of the tree, which is in the cache
and cheap to copy. For that 3%, truncating the log, committing part of a step and answering at a revision would each have needed a way to rebuild a state.

We did not build the usual alternative, eight bytes of each key in its node. Keys such as `rack-00123/machine-0004567` tie in the
eight bytes after any common prefix. Critical bits take four bytes a key, whatever the keys are.

**The price.** A node is 64 bytes larger. A key takes about 138 bytes beside its own, where it took 122, which is within what the quota
charges. The states of history's pages keep about 850 bytes alive for each write, where they kept 640, so a recent record is charged 256 more.
Loading 600,000 keys took 0.43 s where it took 0.36. Creating a key and deleting it (`-bench CreateAndDelete`) took 16.4 to 18.1 us where it
took 14.2 to 15.5, since each works out its leaf's bits again. "store: create and delete most keys in one descent too" cut that
loss from 15% to 9%, which was not worth its 30 lines.

Two more changes came from the profile, and were not timed apart. While writes wait, a step leaves compressing and encrypting to the streams'
own goroutines. And a follower no longer measures a forwarded transaction twice in its step.

**Where it stands.** `go run ./bench heartbeats --writes 1000000 --cairn-flag=--memory-bytes=12GiB`, three runs of each in turn on a quiet
32-core EPYC, with the nodes profiled for 5 s of each. Before is "bench: measure heartbeats alone". Some forty commits to other parts lie between the two.

| | writes a second | nodes' CPU a write, us | leader's step a write, us |
|---|---|---|---|
| before | 52,629; 54,293; 53,441 | 231; 223; 226 | about 20 |
| after | 75,412; 79,474; 78,038 | 187; 177; 180 | about 13 |

That is short of the 100,000 that we want. The leader's step still takes a whole core, and a third of it is the search. Next we would overlap
the searches of the writes that wait. We have not measured 6,000,000 keys.
