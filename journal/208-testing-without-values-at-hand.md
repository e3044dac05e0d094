# Testing without values at hand

Large values left the heap, and a node's cache of them may lose anything. With the cache working, no test reached the
slow paths. So half of the simulation's plans now lose, delay and omit values, and the fault tests have `-cold`, which
fills the cache's files with noise every 50 ms and adds compares of values. Reading the code and these two found four bugs.
The model test of the store, now with large values and with decisions that lack some, found none.

**A write that waited for a value held up its follower's other writes.** Its bytes counted as being on the link, and after
three seconds the follower took the link for slow and shrank its window to a sixteenth. One compare larger than that
blocked the rest. `Busy` would have done the same, so the leader now answers `Parked`. The follower's window had also been
all that bounded the parked requests' bytes, so the leader has a bound of its own.

**A write to a busy key could wait for ever.** After each load the key had a newer value, which had left memory too. Two of
4,000 seeds did that for a minute, with loads of a second. One of them could be blamed on the model, which forgets records
sooner than a node does, but the other had a small `--recent-bytes`. Keeping the entries since the oldest parked write
would cost memory in proportion to all writes. Instead the leader copies the new values of just the keys that parked writes need,
up to one window, and a parked write keeps the values that it did have. Beyond that window, or if keys keep appearing in a compared
range, a write can still need several loads.

**A read of the present was told that its revision was compacted.** A leader was paused for 22 s in the middle of reads. When it
woke, the values that they wanted had been replaced and dropped from the bucket. Such a read is now made again. A `RangeStream`
or a snapshot that is overtaken still ends with that error.

**The stock Go client panicked**, with "send on closed channel". It does if a progress notice for the whole stream closely follows a
watch that the server canceled without a compaction revision. The hub never queued one after such an end, but a watch that ends for a lost
previous value does so ahead of what is queued already. Those notices are now withdrawn. The first guess was the wrong story, the one about
damaged objects; running without it brought the same panic.

**Two stories had to change.** The one about a follower with no room for the writes of its restore now has small values, since large ones take no room.
The one about memory under large deletions no longer caught three planted mistakes, because
the log no longer holds large previous values. It now runs with small values against the old bound, and with large ones against a tighter one.

**Values can now really be lost.** Under `-cold`, the story that damages a chunk destroys the only other copies of its values too. The requests that
need them fail, and say so. The story passed, but took 91 s, probably because no snapshot can be taken until the load has replaced them all.

**Still slow.** Under `-cold`, `TestSmallNodesKeepEveryPromiseWithinTheirMemory` ran out of time once, with `prev_kv` watchers going through
large deletions whose values were all in the bucket. After a stream began to fetch those in one pass it passed, but in 115 s, which is near its limit.
The one pass fills the cache, which `-cold` then destroys.
