# F1: A node that was replaced under its own name went on from a head that was put back

**Found by** a tester of [R1](bug-R1-a-head-that-is-put-back.md)'s third fix, with real processes.

**How it showed.** A single node hung. An empty one was started under its name, as the guide advises, and confirmed a write. The last head that the first knew was put back, and it woke.
It answered a linearizable read without that write, and gave the revision out again. It also overwrote its successor's record, so that `cairn verify` saw nothing.

**Cause.** Only records of other names were taken as news of a later head. One of the node's own name was only something to write over, and was read for its ETag alone.

**Fix.** Every other process's record counts, whatever its name. And none is replaced by a record that tells of less: `Archive.ReplaceNode` refuses until the node has seen that head or a later one.
The first part alone leaves a race, since the node may put its record before it reads the others.

**Turned down.** Carrying the other's mark over into the node's own record. A record has one mark, and its landing is what announces the node's own head.

**Tests.** `TestANodeThatWasReplacedUnderItsOwnNameServesNothingOnAHeadThatIsPutBack` in test/recovery is the tester's case, and failed before.
A story in `test/sim/rollback_test.go` catches a planted mistake in each part.

**Cost.** None in a healthy cluster. A node that halts in this way cannot publish its address, so `cairn recover` has only the log that it saves in the bucket.

**Attacked.** The tester's case passes with the replacement dead or running. Service came back, with every write, after the newest head and after `cairn recover`.

**The fix caused a new bug,** which its tester found with real processes. A leader without voters was stuck for good once a process of its name had run for a second. That twin's record told of the leader's newest head.
The leader could take that head in only after its record had told of the one before, which was now refused. So a record that tells of this very process's head is replaced as before.
`TestALeaderWithoutVotersGoesOnThoughATwinsRecordTellsOfItsOwnNewestHead` in test/sim failed without that, and catches a planted mistake.
A later epoch of a second branch still passed for a later head: [F41](bug-F41-a-later-epoch-of-another-branch.md).

**Attacked** at a30f388, with real processes. The first case passed. Of 38 rounds of twins and replacements under load, one left a single leader stuck for good, as did three of three runs aimed at that.
At 0639e1a, 41 such tries left none stuck. With the same condition patched in, 45 rounds lost no write and halted no node, and the first case still passed.

**Attacked again** with real processes. No leader was stuck after over 160 brief twins, before and after F41. In 26 rounds of twins and replacements under load no node halted, and no write was lost.
