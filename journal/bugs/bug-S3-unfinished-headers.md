# Headers that were never finished

S3

**How it showed.** A stranger's unfinished headers took a node of 512 MiB to 930 MiB over HTTP/2, 1,070 MiB over HTTP/1, and 1,520 MiB on the HTTP port.

**Cause.** Headers are read before anybody knows whom to charge. Decoded, they are 16 to 50 times their size. Over HTTP/2 nothing timed them.

**Fix.** Only one connection in 64 may have long headers at once, and one more closes the oldest from the busiest address. Over HTTP/1 that includes a
request that goes on with long headers, such as a watch. Over HTTP/2, headers of several frames are gathered before they are decoded, within 20 s. That also keeps
the decoder from holding a buffer of their size for the connection's life. The HTTP port takes 8 KiB, and a proxy's now has a node's limit of 256 connections.

**Tests.** `TestOnlyAFewConnectionsMayHoldLongHeaders` in internal/server/etcdapi, `TestHeadersThatAreNeverFinishedEndTheConnection` in internal/server/grpcserver, and
`TestLongHeadersAreRefused` in internal/server/admin. The original reproduction passes.

**Cost.** A connection with long headers can be closed by others with long headers. etcd's clients send none.

**Attacked.** `test/abuse -full -run TestSmallRequestsThatCostMuch/headers` failed in 3 of 6 runs after this fix, and in 2 of 6 before it, taken by turns on a busy machine.
The fault was the test's: its bystander shared a process with 200 goroutines that never rest. A second bystander, in a process of its own, was served in 5 of 5 runs,
each write within 0.44 s, while the test's own failed in three of them. So the bystander of every attack is now a process of its own,
with the same limits. With four processors on a busy machine, the case had failed in 5 of 6 runs, and then passed 10 of 10, each write within 61 ms. With the pacing of readers taken out of the node, it failed 2 of 2.
