# Replaying chunks that omit their previous values

## The problem

`go test ./test/faults -run TestValuesThatAreNotAtHandComeLateButRight -full` makes 4,000 writes a second while it destroys every node's cached
values each 50 ms. It failed in the [independent check](runs/run-2027-01-05-values-check.md). No answer was wrong, but watchers with
`prev_kv` got about 25 revisions a second, and never caught up. The small size had always passed.

A leader that lacks a previous value leaves it out of the chunk. A stream then fetched the values of its outbox from all over the bucket,
at a block of 256 KiB for each value of 6.7 KB. And each node downloaded its whole store again, for ever, onto a disk that lost it again.
The first of these needs no rotten disk: a leader that takes over before its cache is warm writes such chunks too.

## What we did

Each row is one run of that test, unchanged, on a busy machine.

| | the watchers, two minutes after the writes ended |
|---|---|
| before | at revision 22,500 of 88,474 |
| A failed read drops its whole segment, and a disk that keeps losing values is left alone for a minute. | at 58,400 of 97,179 |
| A replay that has missed 128 values looks ahead for up to 256 MiB of omitted ones, and fetches them in one pass. | caught up; the test passed in 94 s |

We guessed that the endless downloads were the whole cause. They were not: the rate rose to about 300 revisions a second, which is what reading
forty times the bytes allows. We did not build loading a few blocks ahead in memory. It hides the latency but reads just as much.

Only losses of values that were written since the last loss count against a disk. Otherwise one accident, discovered a segment at a time,
would keep a sound disk unused.

## What is left

Fetching ahead needs room in the cache. A node with a useless disk *and* too little memory for 256 MiB of values replays such chunks as slowly
as before. And since a rotten disk is now left alone, `-cold` keeps values out of reach only for some seconds after each start and in each minute,
unless the node's memory is small too.

## Later: the same from memory

The repeated check found the same crawl, 47 revisions a second, on a node that had restarted without its values and applied 5,413 entries from its
own log. Their records were in memory, where a replay does not fetch ahead, and the refill fetched only live values. A refill now also fetches what the
recent records have replaced, in the same pass.
