Superseded in part by [411](../411-leaving-with-the-last-copy.md).

# V2: Ready without its values

**How it showed.** With one damaged chunk, each machine was replaced after the one before had said that it was ready. The last copy of a value went with the third.
A few seconds of errors from the bucket also made a node ready without its values.

**Cause.** A node was ready once its first attempt to fill the cache had ended, however it ended, and stayed so.

**Fix.** A member keeps a list of the live values that it neither holds nor has read from the bucket, and is not ready while that has any.
The list is made again whenever it restores or loses cached values. It reads, once, what its cache has no room for. A value leaves the list when its key
changes. `/readyz` counts the values and the log names the first key, since the HTTP port is never shown keys.

Clients' choice of a node does not follow the list: a value that is lost everywhere would make every node look unfit, and its key could not be put again.
They do now avoid a new node for as long as the bucket fails its first refill.

**Test.** `TestANodeLacksItsValuesUntilItHasReadEachLiveOne` in `internal/storage/history`. Both original reproductions pass.

**Cost.** A node whose cache is too small reads all values before it is ready. One that loses its cache is not ready until it has it back.
A value that is lost for good keeps the nodes that lack it unready until its key is put or deleted. They serve meanwhile.

**Attacked.** Six parts of the fix were taken out in turn, and the tests noticed two. `/readyz` could have ignored the list, a member kept none, or a failed refill counted as warm.
`TestANodeIsNotReadyWhileItLacksAValue`, `TestAMemberThatHasRestoredDoubtsItsValues` and one more check now fail for those three. No test notices if a node without room reads its values again at a later marking.

**Later values.** A node whose cache was full at its last refill did not read the values that it dropped later, nor any twice. It stayed ready though the bucket had lost one.
It now remembers which values it has read, and when. A marking follows within 10 s once a value that the cache refused may have left memory, and each missing value that is not on the list is read.
Each is read again after an hour, 256 MiB at a marking. A read by a client that meets a loss takes the value off the list.
To be unready until such a value has been read would keep a busy node unready for ever, so it is in doubt only once a read has failed.

These failed before: `TestANodeWithAFullCacheLacksALaterValueThatItNeitherKeptNorRead`, `TestANodeWithAFullCacheReadsAValueThatLeavesItsMemoryLater` and
`TestANodeWithAFullCacheLacksAValueThatWasLostAfterItReadIt`. `TestABusyNodeWithAFullCacheStaysReadyAndReadsEachNewValue` guards the other side.

Only a node with a full cache pays. It downloads what it drops, and all that it lacks once an hour, and keeps a map entry for each such value. If it is written to or has reads to repeat, it is not ready while the bucket fails those reads.

**A loss just after a read** was not known until the next, an hour later. Reading more often costs too much: at 40 GB an hour is already 11 MB/s. But objects are immutable, so a listing shows most damage.
A node that relies on the bucket for any value now lists it every 10 s, or after four times as long as the last listing took. If a live chunk or an object of a snapshot has gone, or has another size or time than
at the last listing, the node reads again the values that it may have held: by revision for a chunk, and by key for a part. The listing decides nothing by itself, so a false alarm costs only reads.

`TestANodeWithAFullCacheLacksAValueSoonAfterTheBucketHasLostIt` failed before. `TestAListingCastsDoubtOnceOnTheValuesOfAnObjectThatHasGoneOrChanged` in `internal/storage/archive` covers each kind of object and damage.
The cost, to a node with a full cache alone, is a request for each thousand objects: with two hours of history about one a second. In one run with real processes, such a node was unready 2 s after a chunk was deleted, and ready again once the leader had mended that.

**Still open.** Damage that no listing shows is found only by the hourly read, which `TestANodeWithAFullCacheLacksAValueSoonAfterItHasRottedInTheBucket` shows. That is bytes which change inside the store, or an object
that is overwritten before the node has first listed it, and has the right size or is a snapshot's. Nor is any loss known in the seconds before the next listing, or while listings fail.

No fix can close that. A node learns of the bucket only by asking it, and the damage may come just after the answer, or after `/readyz` has answered. Only a node that does not rely on the bucket is safe from it, so
one that does not hold every value would have to be never ready. That was turned down. Disks that are too small would then stop every rolling upgrade, with nothing lost at all. It was tried later: see below.

**Attacked with real processes.** Nothing broke. Full nodes were unready within seconds of dropping a value that the bucket had lost, and replacing each in turn, once all were ready, lost nothing. They stayed ready under overwrites, a rising floor and 5% errors.
No test in `internal/storage/history` failed if a refusal was not noted in `audit.refused`. The code was right, and `TestANodeReadsTheOneValueThatItsCacheRefusedOnceThatHasLeftItsMemory` now does.

**The listing attacked.** A real node with a full cache stayed ready under overwrites while the floor rose with no grace. It was unready within 5 s once the objects that held its values were deleted, or overwritten at the same size, and ready 2 s after they were back.
The listing now lets `TestANodeWithAFullCacheLacksAValueThatWasLostAfterItReadIt` pass without the hourly read or a client's, so that proves less. `TestANodeWithAFullCacheLacksAValueThatRottedAfterItReadIt` demands both in its place.

## Two attempts that failed

Take a node that answers `/readyz` with success while it lacks a value. In a second run that value rots just after the node's last read of it. The node has seen the same in both, so it gives the same answer.
So a node can only read more often, which shortens the time and never ends it, or never be ready while it lacks a value. Trial builds did each.

**Never ready.** Three real nodes with no room for values were given 30, and one was restarted. As built, all were ready in 3 s. With the trial the cluster was still not ready after a minute, and by its code never would be, though the bucket was sound and every key could be read.
So a rolling upgrade stops for good, and the disruption budget in deploy/kubernetes lets no machine be drained, not even to give it a larger disk. That takes no damage at all, where promise 38 lets a full cache cost only time.
And it saves the value only for as long as the operator waits: one who must go on has lost the check that does tell a sound bucket from a damaged one.

**Read again after 10 s.** The marked test then passes, but only because it has five small values. A marking reads 256 MiB, so with 4 GB a round takes 150 s or more, and with 40 GB 25 minutes.
The bug would be hidden and not gone, and each such node would download 25 MB/s for ever. `TestANodeReadsTheValuesThatItHasNoRoomForOnlyOnce` fails by it.

In a replacement of one machine after another, a new node has read every value that it lacks since it started. So the hour applies only to the first machine, and `cairn verify` before that one closes all of it but the time that it takes.
