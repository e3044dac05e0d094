# F93, the rest: a quiet watch that lags ends as compacted once the bucket has dropped that stretch (open)

**Found by** a review of limits that had been added to the promises.

**How it shows.** A watch waits for a replay, a compaction passes it, and the bucket drops those chunks before the node has looked whether the watch was owed anything. With the default `--restore-period` it must wait for two hours. It is told, and misses nothing in silence.

**Why it is open.** Two runs then look alike. In one, nothing happened to its keys. In the other, one of them was made and deleted in that stretch. The keys, the bucket and the index are the same, and the second must be told.
Nothing was built. The node could keep its index for its slowest watch, but that has a budget, and a node that has just restored never had it.

**Test.** `TestAQuietWatcherThatLagsOutlivesACompactionThoughTheBucketHasDroppedThatStretch` in internal/watch is marked.
