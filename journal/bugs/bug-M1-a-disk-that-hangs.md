# M1: A disk that hangs

**How it showed.** With its file system frozen, a node's watches of the past and of previous values hung. A leader took no snapshot and deleted nothing, and said that it was ready.

**Cause.** Readers wrote to the cache of chunks, and waited for the cache of values to drain, with no timeout. And only an error counted as a failed disk.

**Fix.** Both caches wait 3 s for the disk at most, and not at all while an earlier call is overdue. A write to the log that has taken 6 s, as long as costs a vote,
counts as a failed disk in `/readyz` and the metrics. The protocol is unchanged.

**Tests.** `TestADiskThatHangsCostsReadersOneTimeoutAndNoAnswer` in `internal/storage/archive`, `TestFillWaitsOnlyOnceForADiskThatHangs` in `internal/storage/values`, and
`TestANodeWhoseLogHangsSaysThatItsDiskHasFailed` in `internal/node`. The three original reproductions, on a frozen ext4, pass.

**Cost.** A goroutine for each use of the cache of chunks. A disk that is only very slow is skipped too, and the bucket read instead.
A node that has nothing to write does not notice that its disk hangs.

**Attacked.** By reading, a machine that is merely starved costs a miss in a cache, or `/readyz` for as long as one write to the log has taken over 6 s. The test of the log fails without the fix.
The three tests passed five times under the race detector, on two busy cores.
