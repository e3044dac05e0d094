# R2, R3: records that cannot be read

**How it showed.** One flipped bit in the `format` of the record of a node that had left, or a thousand sound records, stopped every start and every takeover by a node that had once stalled (R2).
If a leader's own record was damaged, no node could join it for as long again as it had run (R3).

**Cause.** Each record was tried once, and one failure failed them all. An unknown format counted as such a failure. The interval at which a node writes its record had no limit.

**Fix.** Records that fail are tried again by themselves, four times in all. An unknown format is damage. A record that the bucket keeps refusing is passed over if another is an hour newer,
since a running node now writes its own every minute. A recent one still fails the read, as it may be all that tells of a later head. Each is named in the log.

We did not have the keeper delete old records: a delete may land late, on the record of a node that has come back.

**Tests.** `TestNoOneRecordStopsTheOthersFromBeingRead` in `internal/storage/archive`, and `TestALeaderThatHasRunForLongMendsItsRecordWithinAMinute` in `test/sim`. The original reproductions pass.

**Cost.** One put a minute for each node, about $0.22 a month. Each read of the records still takes a request for each, so those of names that will not return are best deleted.

**Attacked.** An unreadable record that was passed over could hide a rollback, as a damaged one [still can](../../docs/operate/recovery.md#what-cannot-be-noticed). A put that hung could land on a newer one, which a story shows: see
[R1](bug-R1-a-head-that-is-put-back.md). Both are fixed there: puts are conditional, and a winner waits for a record unless the cluster has served for an hour since it was written.
