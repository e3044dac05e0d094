# A read-only node follows entry by entry

**How it showed.** A `--read-only` node started ready on a head that was rolled back. One that had noticed a rollback went over to the new branch once that had
passed its own mark, and panicked if the branch had fewer revisions (O12). A compaction near the present ended its watches that were current (W10).

**Cause.** It did not look at the bucket's other evidence as it started. After that it restored itself at every look and skipped to the tip. A restore
quietly starts over from a snapshot if the history has diverged, and a skip sends every watcher back to the bucket, where the compaction has passed it.

**Fix.** It starts only on a head that passes the check which members make. It then applies and publishes each entry in turn. An entry names its parent by a
checksum, so the first proves that the head goes on from what the node has shown, even if it never saw the older head. It still skips after a recovery, past damage, or when
it is 100,000 entries behind or below the floor. Without that proof it does not skip after a rollback, and it never goes back in revisions.

**Turned down.** Remembering that a fork was seen, as members do, misses one that begins between two looks.

**Tests.** `internal/node/mirror_test.go`. The original reproductions, with real processes, pass.

**Cost.** The node downloads whole chunks, and not only their summaries, and keeps `--recent-bytes` of them. It refuses a copy of a bucket whose head is older than the nodes' records in it.

**Attacked.** Forty random histories of puts, large values, grants and compactions were followed, in a test that is not kept. Between looks, the head was replaced by branches from random earlier points, with later epochs and
counters. The node never went over, never skipped a revision, and was ready again when its own head came back. By reading, it does go over if it never saw the older head, and the entries that would show the branch are
no longer retained or are damaged. recovery.md had said "never".
