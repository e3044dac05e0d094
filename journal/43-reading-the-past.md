# Reading the past

Three readers want old revisions, and no one structure suits them all.

| reader | wants | gets |
|---|---|---|
| a write's response | a revision milliseconds old, thousands of times a second | the last 4,096 states, by index |
| a paged list | one revision, 1,200 times in up to 20 s | a state rebuilt once by undoing at most 256 records, then kept |
| anyone else | any retained revision | the live state, less what the key index says has changed since |

Keeping a state for every revision in memory was the obvious plan. But each holds its own copy of a path through the
tree, which for small values weighs more than the record. So recent records come in pages, and a page keeps one state.

A kept state holds every value that is replaced after it: 20 MB/s, for as long as a client goes on paging. So it is
dropped once twice `--recent-bytes` has been written since, and the list goes on by the third way: slower, but right.

## The index

For each key, the revisions that changed it, as varint differences with a bit that says "created". That bit is what
lets an old count, and the set of keys in an old range, be worked out without reading a value.

    go test ./internal/storage/history -run '^$' -bench IndexOfAnHour -benchtime 1x

An hour of writes spread evenly over 600,000 keys (the worst case for the differences) takes **3.9 bytes a revision**
and 124 bytes a key: 116 MB. It is filled by polling every 100 ms, so a write wakes nobody for it, and a reader that
needs the newest revisions extends it first. Adding a change twice does nothing, so a load from the bucket that fails
halfway is simply run again.

An old view works out the difference for a range once, with running totals, and the later pages of a list, which are
parts of that range, count by binary search.

## What is slow

An old version costs a block from the bucket. Listing everything as it was an hour ago, when most keys have changed
since, takes a request for nearly every key. Loading the snapshot before that revision would be far cheaper, but needs
the memory of a second database. Nothing that we know of lists that far back, so it is right and no more.

No alternative was built for any of this, and only the index's size was measured apart from the whole system.
