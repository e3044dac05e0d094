# Replay: shared passes, not runs sorted by key

After a failover 50,000 watchers come back from revisions spread over an hour: 10.8 million revisions, up to 72 GB.
Each reading for itself would read petabytes. There were two candidates, and both were built.

- **Shared passes.** Chunks stay as they were written. Watchers that are about equally far behind ride one pass over
  them, matched as live ones are. A pass of few, narrow watchers asks the key index, and fetches only their blocks.
- **Sorted runs.** Old chunks are rewritten, a minute to a run, in order of key, so that a narrow watcher's events lie
  together. The prototype is `BenchmarkSortedRuns` in 453745c ("watch: try history rewritten into runs sorted by
  key"), removed in 949dc57 ("watch: drop the runs sorted by key").

## The measurement

A million revisions (5.6 minutes) of 6.7 KB values over 60,000 keys; 50,000 watchers on one node, five of them on
everything; a bucket in memory that answers in 50 to 300 ms; no cache; clients that read at once. 32 cores, shared with
other work (load average about 35). One run each.

    go test ./internal/watch -run '^$' -bench 'Storm|Lone|Sorted' -benchtime 1x -revisions 1000000

| | shared passes | sorted runs |
|---|---|---|
| work beforehand | none | 20 s, reading all 1,661 MiB again |
| stored | 1,661 MiB | 623 MiB more (the chunks stay, for restores) |
| a lone narrow watcher | 0.43 s, 2.7 MiB read | 0.24 s, 149 KiB read |
| the storm | 11.7 s, with 31 GiB queued on streams | 4.2 s, with nothing queued or sent |
| raw history in memory at once | 16 blocks of 256 KB | a whole run: 2.4 GB |

The comparison flatters sorted runs three times over. They sent nothing. They used zstd where chunks use s2. And the
benchmark's values barely change, so a key's versions side by side compress to almost nothing.

Sorted runs read less, and a lone watcher gains most. We chose passes all the same:

- A watcher of a whole collection needs its events by revision, so it needs a whole run in memory. That is 2.4 GB of
  a node's 8, for each such reader at a different place. Shorter runs give up the gain: at one second they are chunks.
- The rewrite costs all the time, for a storm that is rare; and the newest history, which is what most watchers need,
  is not rewritten yet. Passes would be needed anyway.
- A lone watcher is already ten times inside its 5 s. (An hour has eleven times the blocks, fetched 192 at a time.
  That was not measured here.)

## Who shares a pass

One pass for all would make a watcher a second behind wait for one an hour behind. So a watcher boards only a pass
that is at most 16 times as far behind as itself; those nearer make a pass of their own, which adds a fifteenth in all.
Watchers arrive in any order, so a pass waits up to a second for company, and turns back for latecomers until it has
read an eighth of what is left. After that they get a second pass over that stretch, and a third must wait.

**A wrong guess.** The first storms read history 1.89 and 1.93 times: inside "about twice", so easy to accept. We
blamed read-ahead thrown away by turning back. Logging each pass showed extra ones at the very start of history. The pass
a sixteenth behind was as eligible to turn back for the oldest latecomer as the pass next to it, and was sometimes
chosen. With the nearest chosen (e284dfc) the storm above read 1.14 times, in 17.0 s with 41 GiB queued (the wide
watchers' starts are random). The first guess may hold too: a storm of one minute still read 2.07 times.

## What limits it

A pass matches and encodes on one goroutine, with a quarter of the cores decompressing for it. In a profile of the
benchmark, encoding (an allocation and a copy) was 43% of that goroutine, the rest of matching 29%, and queueing 23%. If
sockets ever stop being the limit, encode on the decompressing goroutines first. That [came to pass](45-the-storm.md).
