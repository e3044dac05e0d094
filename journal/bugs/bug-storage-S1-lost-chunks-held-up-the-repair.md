# storage-S1: Lost chunks held up their own repair

**Found by** an independent test of the storage. The bucket lost 763 chunks of a cluster that was older than its retention. Two minutes later there was no snapshot, no node was ready, and the head had grown to 517 KB.

**Cause.** To learn the age of a lost chunk, retention tried the following ones in turn, at three requests each. That ran inside one step, on the goroutine that takes snapshots and folds chunks.

**Fix.** A damaged chunk takes the age of any later one, which can only keep history longer. So the search doubles its stride, and gives up at once while a repair is due that has not failed.
To skip retention for as long as the bucket lacks something was turned down: a value that no node has would stop it for good.

**Test.** `TestLostChunksAreNotTriedOneByOneForTheirAge`. With 490 chunks lost, one step made 492 requests for them, and now makes under 80.

**Cost.** History next to lost chunks may be compacted a few minutes late.
