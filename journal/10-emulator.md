# The emulator: a handler of our own over a directory with no index

**Problem.** Every cluster test and benchmark needs an S3 that is exact about consistency, wrong on demand in
the ways that S3 is, and never the bottleneck (200 MB/s of puts, 1 GB/s of gets).

## gofakes3's HTTP layer, or our own

We read gofakes3 1.2.0 and did not build on it, so there are no figures for it. Its MD5 of every put would
probably not have kept it from 200 MB/s. The reason was shape:

- The faults that matter lie between the steps of one put. The body arrives, time passes, the condition is
  judged and the object changes, time passes, and an answer is sent or lost. A late put is answered *before* it
  takes effect. gofakes3 gives a backend one call, `PutObject`, with no context and no request, so the backend
  can't tell which client is asking. We would have needed a middleware that parses each request a second time, and
  a side channel from it to the backend.
- Its `Backend` has twelve methods, and the disk store had to be ours in any case.

What it would have saved is routing, ranges and XML: `wire.go` and a part of `exchange.go`. The price of our own
is that both ends of the wire could share a misunderstanding. So the client is the real SDK, and the same contract
suite runs against SeaweedFS (entry 11).

## No index

An object is a file that holds only its bytes, and its ETag is the xxhash of them, computed when needed. With
nothing kept beside the files, nothing can disagree with them: a paused emulator's directory is a bucket, and
starting takes no scan. The names are flat and escaped, because S3 allows both `a` and `a/b`, and `..`.

The cost is that a whole get reads its file twice, ranged gets and listings go without ETags, and each page of a
listing reads the whole directory. With 8 MiB objects through the SDK, client and server in one process on a busy
32-core machine, in MB/s over three runs:

    go test -run - -bench Throughput -benchtime 256x -count 3 ./internal/tool/emulator

| | one request at a time | 16 at a time |
|---|---|---|
| put | 1,080-1,300 | 7,080-10,260 |
| whole get | 1,000-1,080 | 11,900-12,900 |
| the same bytes as a range (no hash) | 1,660-1,760 | 17,100-18,000 |

So the hash costs a get 30-40%, and the figures are still met, which is why there is no cache of ETags.
These 2 GiB runs stay in the page cache. A long run of puts is limited by the disk, and a get of a cold object too;
we did not measure either.

Files are not synced. The emulator shares a disk with the nodes' logs in most runs, and real S3 would not be
competing with their `fdatasync`.

## Latency on both sides

If the delay all came before the effect, a client would learn of its put at the instant it landed, and a read would
never be stale on arrival. If it all came after, a dead leader could have no put in flight. The protocol has to
survive both, so each request waits half before and half after, and goes on if its client has gone.
