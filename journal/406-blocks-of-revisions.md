# Blocks of revisions

Decision: a cluster and its restores take blocks of revisions from one object, by conditional put, and a leader extends or leaves its block before the end. No clock has a say. 2027-01-08. Stands. It replaces [O2](bugs/bug-O2-revisions-used-twice.md)'s jump to the clock, and closes [A1](bugs/bug-A1-a-watcher-from-further-ahead.md).

## The problem

Every jump went to the microseconds since 2026. A source that had jumped ten minutes before its restore reached that restore's revisions in 2.3 days, at 3,000 writes a second. And from March 2029 every jump would have 15 digits, which Lua's JSON library rounds.

## What no design can give

A stock client's watch sends a revision and nothing else, and a restored store must start above its keys' revisions, so above its source.

1. **Without a common object, nothing is certain.** Two restores of a source that can only be read, into unrelated buckets, have the same inputs. So do two imports of one file, and two copies of one prefix. Without a clock they choose alike or at random.
2. **Room for good does not fit.** Nobody knows which restore is a drill. A year at 200,000 writes a second is 6.3 × 10^12 revisions, which fits under 10^14 fifteen times. So blocks start small, and a running history must sometimes pass over others.
3. **etcd keeps to no block,** and refuses no watch from the future.

[The manual](../docs/operate/backup.md#why-revisions-jump) states what follows from these.

## Options

| option | why not |
|---|---|
| A slower clock | It shrinks the room between two jumps, which is A1. |
| A fixed distance, and a random one more | It needs no write, and a watcher is misled in about one move of 500,000 (two hours of history at 3,000 a second, in a spread of 10^13). But it is never certain, and a second restore may start below the first. It is our fallback. |
| Blocks of 2^40 for all | 90 fit under 10^14: three months of daily snapshots. |
| A counter at the root of the S3 bucket | It would cover imports and copies within that bucket, and leave the source untouched. But the policy that we recommend allows a node only its own prefix, drills often go to another bucket, and unrelated clusters would hem each other in. |
| A counter in each source, for its own restores | Cousins meet, and a restore that outgrows its block has nobody to ask. |
| Each restore gets a part of its source's range | The parts shrink with each generation. |
| One counter for a family, in its first prefix, which the others know by URL (chosen) | A restore writes one object in its source, so promise 49 has an exception. A restored cluster needs access to that object, or it leaves the family. |

Sizes took three tries on paper. A large block for each restore gives out in a year of weekly drills. A small one for all makes a real restore jump after 38 days, as soon as a snapshot file lies above it. To enlarge a block whenever its cluster is saved
lets a drill that tests `snapshot save` burn 4 × 10^12. So a block grows to 10,000 times what its history has used, and only while it is still the top one.

A running cluster's jump compacts, like any other. A jump that watchers could cross would spare them a list, but the recent records, the states and the checks of a quiet watch all count on consecutive revisions, and a node would have to remember the holes.
That is much to add for an event that comes once in 2 × 10^12 writes, or once to a restore that is hemmed in. A rebuild used to take any jump for a recovery's, and drop it if no node had gone on from it. It now asks that the jump opens its epoch.

## Checks

A hundred random families of restores, recoveries, snapshots and up to 10^13 writes at a time never come within a million revisions of each other. With daily snapshots, weekly drills and a real restore every five years:

| writes a second | years | highest revision | with our first sizes | jumps of the running cluster |
|---|---|---|---|---|
| 10 | 20 | 1.7 × 10^13 | 3.3 × 10^13 | 0 |
| 3,000 | 20 | 2.3 × 10^13 | 3.4 × 10^13 | 0 |
| 30,000 | 20 | 4.8 × 10^13 | 1.0 × 10^14, which failed | 5 |
| 200,000 | 8 | 7.3 × 10^13 | 8.3 × 10^13 | 7 |

The first sizes gave snapshot files ten times the room, and a cluster 10^13 at once where it now doubles its block.

When three real nodes first jumped under eight writers, the writes in flight ended as unknown, and the last values could not be read until the next flush: a jump forgot all request ids and recent records, as a recovery must.
A leader's own jump now keeps both, and no request fails. `TestALaterJumpPassesWhatWasWrittenAfterAnEarlierOneWhateverTheClockSays` went with the clock, and `TestNoTwoHistoriesOfAFamilyShareARevision` has its claim.
`TestEveryJumpPassesTheRevisionsOfAllThatWereMadeBeforeIt` lost its last step: an import no longer passes clusters that it knows nothing of. That order is what the clock gave, and what we gave up.
