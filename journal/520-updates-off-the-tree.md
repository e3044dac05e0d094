# An update copies no path of the tree

Decision: the tree orders slots, versions are in an array that consecutive states share, and an older state undoes later writes as it reads. 2027-01-08. Stands.

## The problem

The leader's step is serial, and 200,000 writes a second leave it 5 µs for each. Deciding, encoding and applying a compare-and-set took 7 to 8 µs,
16 allocations and 3 KB by themselves: five or six levels of the tree were searched twice and copied once. A flat hash table with a log does the same in 0.2 µs,
but a state must stay immutable: lists, snapshots and old revisions hold one for minutes, and a truncated log applies entries to an old one.

## The options

Only the last was built.

| | why not |
|---|---|
| One tree for each batch, edited in place | A prototype gained 10%. Random keys share only the top levels. |
| One mutable hash table, and an undo log that old states follow forwards | A prototype gained 30 to 80%. A held state keeps every later version alive, and nothing can be applied to an old state. |
| Version chains, trimmed as states are released | Every holder must register and release, and one that forgets leaks without bound. |
| Immutable pages, and a log of *new* versions that is folded into them when it is full | The newest state, which is read most, pays for the log. The fold is a pause in the step, of a page for each write in the log. |
| **Pages that a generation writes in place, and a log of *old* versions** | Chosen. The newest state reads the array directly. A new generation copies the directory, and each page when it first writes to it, so there is no pause. |

`versions.go` has the invariants. What follows from them:

- **A held state keeps one array and one log alive,** because nothing points from a generation to the next. The log ends at an eighth of the slots, or of the
  resident bytes. Counting writes alone would have let one key of a megabyte pin a hundred gigabytes.
- **The tree holds slot numbers,** and reads keys through the array. A key object of its own would be a second object to mark for each key, and the first
  version in its place would keep a dead value alive. The price is one more read for each key that a search compares. To win that back, a creation or deletion
  that stays within a leaf mends the critical bits of [210](210-one-key-for-each-node.md) from its two neighbours.
- **Hints are only a cache.** A deletion leaves its hint, a full set loses one, and a loaded state has none, so its first lookup of each key searches the tree.
  They have 64 shards that grow by different factors, since rehashing one table would be a pause.
- **`Undo` writes to a map of its own,** so reading the recent past does not end the live generation.
- **Lookups are overlapped.** What is left of one is three waits for memory, of about 300 ns each on this machine. `Prefetcher` makes those of 32 writes together,
  at the leader and at the followers. [522](522-the-collector-at-a-high-rate.md) has what that gains in a cluster.

## The figures

    go test ./internal/kv/store -run - -bench . -benchmem

600,000 keys, three cores of a machine whose load was about 45, small pages and Go's default collector. Old and new ran alternately, and all three runs of each are shown.

| | before | after |
|---|---|---|
| a compare-and-set at the leader, µs | 7.6, 6.5, 7.9 | 2.7, 2.7, 2.4 |
| its allocations; bytes | 16; 2,969 | 5; 1,389 |
| at a follower, µs | 4.3, 4.4, 5.6 | 1.8, 1.7, 2.0 |
| its allocations; bytes | 8; 1,993 | 3; 861 |
| a put under a lease, µs | 15.6, 14.4, 13.3 | 7.9, 7.9, 10.3 |
| a creation and its deletion, µs | 27, 30, 22 | 22, 21, 26 |
| a transaction of 128 puts, µs | 1,312, 1,561, 1,197 | 384, 346, 451 |
| a range of one key, µs | 3.7, 4.1, 4.2 | 1.2, 0.9, 1.3 |
| a count, µs | 6.1, 5.8, 6.7 | 3.6, 5.6, 6.1 |
| a pass over all keys, ms | 63, 80, 56 | 19, 25, 27 |
| undoing 256 updates, µs | 455, 499, 410 | 57, 45, 63 |
| a restore's run that creates all keys, and one that updates them, ms | 537, 634, 534 | 257, 320, 406 |
| loading a snapshot, ms | 428, 309, 355 | 287, 378, 327 |
| deleting all keys as a range; with their lease, ms | 247, 238, 325; 426, 477, 339 | 178, 242, 216; 308, 415, 379 |

By themselves, in single runs on a busier machine: the slots, with the decision's body in reused memory, took the leader's figure from 11.4 µs to 7.6 in a short run, and to 3.8 in a long one, with
8 allocations. Prefetching, with the draft in reused memory and the entry in one allocation with its change, took the long run to 2.9 and 5.

20,000 keys of 30 bytes with values of 200 take 426 bytes each, and the quota counts 454. With no values it is 194 against 234. Keys of 20 KB take 6% more than they count.

## Wrong guesses, and what is left

- We hoped for 1.5 µs and three allocations. The five are the entry's bytes, the entry, the version, the state and the record's `Previous`.
  Most of the time that remains is first touches of the 1.4 KB, and the collector's barriers. A third of the state's 350 bytes would do if its cold fields were behind a pointer.
  That is perhaps 0.1 µs, and was not built.
- A state with successors at first began its generation by copying every page that they might still write: 12 ms in a step for 600,000 keys, just after a failover.
  It now ends their generation and undoes only their writes, in 0.13 ms. It still copies if another goroutine is writing at that very moment. A mutex would be plainer, but a pure package never waits.
- Charging a kept view less for each update, as it now costs less, let `TestReplacedValuesAreFreed` keep its view. The charge stays as it was, and errs on the high side.
- An old state that reads a hot key walks back over each of its writes in the generation, at worst an eighth of the slots.
- Slots and hints do not shrink. After most keys are deleted, about 45 bytes for each stay until the node next loads a snapshot. The quota does not count them.
- A put under a lease still copies a path of the tree of leases' sizes if its value's length changes.
