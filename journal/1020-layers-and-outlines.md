# A snapshot costs what has changed

Decision: a snapshot is due when the chunks weigh four times what it would write. It may leave its older values to up to three earlier snapshots.
Outlines, and no longer snapshots, bound what a restore replays. 2027-01-10. [The reference](../docs/reference/formats/snapshot.md) has the rules.

## The problem

At ten times the fleet the bucket got about three bytes for each byte of new packed values, and the goal is 1.5. A snapshot was due after 12,000,000 entries, so that a restore
would stay short ([203](203-fewer-snapshots.md)). That is every 400 s, and ever more often as the rate grows, while each costs the whole store: size times rate.

## The first guess was wrong: layers do nothing for the fleet

[900](900-the-formats-of-this-round.md) expected layers to bring the snapshots to 0.25 at a period of two stores. That left out the merging. A model of the decay of each layer,
with the benchmark's Zipf law, gives these. *Put* is the snapshots' bytes for each byte written. *Read* is what a node without values reads for each byte that it keeps, as a mean and at worst.

| traffic | design | stores written between snapshots | put | read |
|---|---|---|---|---|
| the fleet's | whole snapshots | 1 | 0.99 | 1.6; 2.2 |
| | whole snapshots | 2 | 0.50 | 2.2; 3.4 |
| | **whole snapshots** | **4** | **0.25** | **3.4; 5.7** |
| | two lines, layers kept while half live | 1 | 0.70 | 1.8; 2.6 |
| | the same | 2 | 0.50 | 2.2; 3.4 |
| | two lines, kept while a third is live | 2 | 0.40 | 2.5; 4.0 |
| | two lines, kept while a quarter is live | 3.5 | 0.25 | 3.5; 6.4 |
| | one line, half live | 2.2 | 0.25 | 3.2; 6.3 |
| a tenth of the keys, evenly | whole snapshots | 4 | 0.25 | 3.4; 5.7 |
| | **two lines, half live** | **1** | **0.11** | **1.7; 2.3** |

The fleet's tail is heavy: a quarter of the keys change while one store's worth is written, and 58% in four. Dead bytes in layers then cost a reader what the shorter period saves it, even with one line.
**So for the fleet the whole gain is from the outlines,** which let snapshots wait for their bytes. Layers pay where most keys are cold, as in most real stores: there they more than halve both figures.
They also pay in a quiet cluster, which takes a snapshot for its count of chunks, and in a backup, which copies and reads back a layer once.

So the period is not fixed. A snapshot is due once the chunks weigh as much as the store, and four times what it would write. That caps its share at 0.25 for any traffic, size and rate, and the fleet gets whole snapshots
without being told. Finding the cost takes a walk over the keys, which is repeated only when the last answer could be afforded, and the chunks have grown by a sixteenth.

## Measured

`go test ./bench/archive -run - -bench Uploads -benchtime 1x -scale 0.2 -turnover 7`, with `-hot 0.1` for the second row. It runs the real maintainer and formats in simulated time, on 0.8 GB,
over whole periods. Uploads are for each byte of new packed values. One run each, since only bytes are counted.

| traffic | stores between snapshots | chunks and indexes | snapshots | outlines | **all** | read by a node without values: mean; worst |
|---|---|---|---|---|---|---|
| the fleet's | 3.6 | 1.185 | 0.267 | 0.036 | **1.49** | 4.0; 6.1 |
| a tenth of the keys | 0.9 | 1.181 | 0.127 | 0.025 | **1.33** | 1.5; 1.6 |

The first 64 MiB of a snapshot are free, which is why these periods are under 4 and 1.

**The price is the start from the bucket alone.** With the fleet's traffic it reads four times what it keeps, where the old period of 1.2 stores read 2 to 2.5 times. No design in the model gives both 1.5 and twice the bare download.
A node that has peers fills from them, so this is paid when all disks are lost, and by a restore. The same longer run of chunks is read at each start of `cairn backup`, and by the last node to stop.

For a while a chunk's weight counted packed bytes and a snapshot's plain ones. The first run of this benchmark showed it, with 9.5 stores between snapshots.

## A layer is an earlier snapshot

900 had an outline and separate objects for values. As built, nothing new is stored: a snapshot's parts have all keys and only the newer values, and a layer is an earlier snapshot, whole.
A layer's own layers are always those before it in the list, because a merge takes all later layers with it.

| | gain | cost |
|---|---|---|
| **A layer is a snapshot** | One reader, one writer, one kind of name. A snapshot of format 10 or 11 is a layer as it is. A change of key, `adopt` and the search for orphans needed no change. | A layer keeps its dead keys, about 22 bytes each. They count against its live half. |
| **The head lists the layers,** and the meta repeats them | What may be deleted follows from the head alone. With the list only in the meta, a damaged meta would stop all deleting. | About 170 bytes for each, at most 5 KB. |
| **At most three** | `head.Snapshot` stays a comparable value. | More merging in a quiet cluster. Layers of a like size go together, so a value is rewritten only as its layer doubles. |
| Merging any subset of layers (not built) | A dead layer in the middle would not take the later ones with it. | Ranges with holes, and a layer would no longer be a snapshot. |

## What sharing puts at risk

A whole snapshot healed everything, from the nodes' caches, whether or not anybody knew of damage. One that inherits does not.

| case | what is done | test |
|---|---|---|
| The head drops the base while a snapshot on it is being written. | The writer's layers are spared, and a draft names them for its successors. | `TestTheLayersOfASnapshotInProgressAreNotDeleted`, `TestASuccessorFinishesADraftOnItsLayers` |
| A deposed leader's deletion lands late. | It condemned only what its head did not name, and a base is taken only from the head. | The simulation checks each deletion as it lands. |
| A head is put back or rebuilt. A lost head may have dropped a layer, and its deletions may yet land. | Nothing from before a recovery is built on. A rebuild passes over a snapshot that lacks a layer, and keeps one of each line. | `TestARebuiltHeadHasTheLayersButBuildsOnNone` |
| Both lines are damaged and only one is known. A repair on the other would let the last copy's node leave. | A repair builds on nothing, and a layered snapshot under way starts again. | `TestARepairBuildsOnNothingSinceTheOtherLineMayBeLostToo` |
| Thinning, the floor or damage leaves only one line. | Two neighbours are thinned together, the floor waits, and a whole snapshot is due at once. | `TestThinningKeepsTheEndsAndLeavesNoNeighboursThatShare`, `TestADamagedLineIsBegunAgainAndItsLayersAreFoundByTheChecks` |
| A deleted secret stays for ever in a layer whose other values never change. I saw this only after the rest had landed. | A line ends after a day. That costs two whole snapshots a day, where a quiet cluster took about fifty. | `TestADeletedValueLeavesTheBucketThoughItsLayerStaysMostlyLive` |
| A layer rots unseen. | The same day bounds that. Before it, I had the slow read take the oldest objects of both lines first. That doubled an idle cluster's downloads, and was taken out again. | `TestALayerThatRotsUnseenIsReplacedWithinADay` |
| A daily backup meets the same line each time. | It then copies the other line too, and keeps two snapshots that share nothing. | `TestRunsThatAlwaysMeetOneLineStillLeaveTwoCopies` |
| A single node's bucket is on its own disk, whose quota allows for whole snapshots. | It gets neither layers nor outlines between snapshots. | `TestABucketThatHasASizeGetsNoLayersOrOutlines` |

Nine guards were taken out one at a time. Three tests still passed, since another mechanism covered for the guard, and were made stricter.
`TestLayeredSeeds` has cold keys: of 200 runs, 95 met a layer, 40 several and 181 an outline. It catches five planted mistakes. A sixth, deleting an outline that is being written,
needs an outline of several parts, and has a unit test instead.

One of 50,000 fresh seeds found that a part could be put twice with different bytes. A snapshot that is no draft packed a part again after a failed put, and a value may come in another form each time.
The first put could then land over the second, whose layout the meta has. All of a maintainer's parts are now put only if absent, as a draft's were: `TestAFailedPutOfAPartHarmsNoSnapshotWheneverItLands`.

Two tests changed. `TestALargeSnapshotWaitsForMoreChunks` moved to package `layers` with all its cases. `TestVerifyCatchesObjectsThatDisagreeWithHistory` spoils the writer's keys
directly, since a loader now sees only those with large values.

## Outlines

One is due after half as many entries as there are keys, so a write pays for two keys however large the store is. It waits for at least 2,000,000, so the fleet itself writes one between two snapshots, which is 0.3% of its puts. At ten times it is every 100 s, where a restore used to replay up to 12,000,000 entries.
A store of small values gets none, since its outline is its snapshot, and keeps the old bound.

A node without a checkpoint now restores while it checks its bucket, which took 2.4 s of round trips in which nothing was loaded. The head that it goes by is unchecked, so the state is only a candidate, like a checkpoint's.

| the archive alone, 6,000,000 keys, on 12 cores of a machine that was oversubscribed four to twelve times | seconds | CPU seconds, with the emulator's | read |
|---|---|---|---|
| 3,000,000 entries, after which an outline is due | 7.3, 7.5, 10.3, 12.9 | 19 to 22 | 0.24 GB |
| 12,000,000, the old bound; one run, between the two worst above | 47.7 | 59 | 0.72 GB |

v0.4.0's formats took 18 s and 34 s of CPU for the second row, on three calmer cores. So only the ratio of these rows means much.

**A vote in 7 s is not shown.** That worst case takes 7 s by itself, and a node has more to do. No quiet machine was free, and two runs of whole nodes with 1,500,000 keys did not finish loading in their time.
With 1,000,000 keys a node voted after 4.6 to 9.4 s with the early restore, and 8.5 to 12.4 without. The machine's load was 200 in the first runs and 300 in the second, so that proves nothing.
Its log does show the snapshot loading from 0.15 s on, while the checks end at 2.6 s. It had its values 5 to 10 s after its vote, against a download of 0.4 s, so twice the download is missed too.

## Not built: snapshots off the leader

Outlines cut the snapshots of ten fleets from one in 400 s to one in 1,270. Each is now spread over 256 s and not 128, which is about 50 MB/s of packed values, and up to eight parts go at once if they fit the memory of four.
What is left on the leader is a fifth of the time at that rate. Its effect on a write's p99 was not measured. Handing it to a voter would take a message, a serial that outlives the message, and a second writer whose late puts and layers the sweep must know of.
