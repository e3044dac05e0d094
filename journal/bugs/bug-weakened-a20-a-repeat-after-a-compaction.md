# weakened-a20: a repeat of a transaction whose reads had been compacted got no response

**Found by** a review of limits that had been added to the promises, and then run with real processes.

**How it showed.** A transaction with an id put a key and read a range. After a compaction, a node that no longer had that revision in memory told its repeat only `applied at revision 3`. That breaks promise 27.

**Cause.** A response is built from the keys that the transaction saw, and reads of the past stop at the compaction. But the bucket keeps that history for the restore period, by default far longer than an id is remembered.

**Fix.** Such a response is built from the bucket's indexes and chunks. It is refused across a jump, or from over four million revisions before the compaction.

**Cost.** That repeat searches the bucket's indexes, and waits through an outage, where it failed at once.

**Still open** if the transaction names an older revision that has been compacted since. A receipt does not have its request, so a user could borrow an id of their own to read any compacted revision.
`TestARepeatThatNamesACompactedRevisionGetsItsResponse` in internal/server/etcdapi is marked. With a `--restore-period` under ten minutes the bucket may have dropped the reads too. To mend either, receipts would have to hold whole responses.
A user who has lost the right to the keys must not see them.

**Tests.** Two cases of `TestARepeatAfterACompactionLearnsItsOutcome` in internal/server/etcdapi expected the fault. They now demand the first response, and failed before.

## The ending

Fixed by [935](../935-what-a-repeat-may-see.md): a copy that reads what the first one read is shown any revision that the bucket has. The test is unmarked.

Two cases stay, as exceptions to promise 27. A user who has lost the right must not see the keys. And no node can show what the bucket has dropped, which within an id's ten minutes takes a `--restore-period` that is shorter.
