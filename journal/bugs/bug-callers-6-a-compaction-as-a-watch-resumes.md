# callers-6: a quiet watch of etcd's Go client ends as compacted if a compaction comes just as it resumes (open)

**Found by** reading, after [streams-3](bug-streams-1-one-watch-ends-the-others.md), and reproduced with that client.

**Cause.** A stream that ends gives each quiet watch a revision to resume from. A compaction can pass that before the client is back.

**Why no node can fix it.** Take two runs, in which a node is asked for a watch from R after a compaction past R. In one the client resumes a watch that has missed nothing, and should go on.
In the other a program starts a watch from a compacted revision, and is promised the error. The bytes are the same. The watch is told, and misses nothing in silence.
Package `client` and the proxy mark the watches that they resume, so theirs go on.

**Test.** `TestAStockClientsQuietWatchOutlivesACompactionJustAsItResumes` in internal/server/proxy is marked.

## It happens with etcd too

`TestTheGoClientsQuietWatchEndsIfEtcdCompactsAsItResumes` in test/compat/clients shows it with etcd 3.7.4, where any compaction since the watch's last response is enough. The client does not mark a watch that it resumes.

## Second reading

**It stands,** and the test against etcd 3.7.4 passes. The one idea against it was to hold a compaction back until the watches of a stream that has ended are back. Nothing bounds how long that takes, and
once the compaction is confirmed, promise 6 demands the error of the very same request.
