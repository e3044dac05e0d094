# F77: `etcdctl move-leader` during an outage of the bucket stopped all reads

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** Three healthy nodes were serving reads through an outage. The command, which the guide suggests for slow writes, made the leader step down. Nobody could win the lease, and no linearizable read was answered
until the bucket was back, in three runs of three. That breaks promise 34.

**Cause.** The leader looked only at its successor's log.

**Fix.** It puts the head, and steps down once that has landed. If it has not within a lease, it stays, and says so. A refusal alone would not do: an idle leader takes seconds to notice an outage.

**Test.** `TestReadsGoOnThoughTheLeaderIsAskedToHandOverInAnOutage` in test/sim, with a planted mistake that is the old behaviour.

**Cost.** A hand-over begins one put later. Writes go on meanwhile.

**Not changed.** If the successor alone cannot reach the bucket, another node takes over after a few seconds, and the command says so. If the bucket fails just after that put, it is [K1](bug-K1-a-hiccup-in-an-outage.md).

**Attacked** at e13a727, with real processes. Reads went on if the whole bucket was down, or all puts failed or hung. The hand-over still comes if the bucket is back within a lease, though `etcdctl` has given up by then.
If the head could be put, but gets or the puts of records failed, the leader stepped down and reads stopped until that ended, in seven runs of seven. If only puts of the head fail, they stop after ten seconds with no command at all,
as at 785a99f: the followers can put their records, so the leader gives way.

**A second fix.** A tester, with real processes, had the head's puts land while reads failed, or puts of the records did. The leader handed over, and reads stopped. It now also puts its record and reads both first.
`TestReadsGoOnThoughTheLeaderIsAskedToHandOverWhileOnlyItsHeadCanBePut` catches the first fix as a planted mistake. A hand-over can still happen after the command has timed out, if the bucket is back within the lease.

**Attacked** again at 227ea6e, with real processes. Reads went on if all gets failed, if gets or puts of the records failed or hung, if gets of the head hung, and if chunks could not be put or read. If only puts of the head hang they still stop,
with or without the command, which is F96. With the bucket at 0.7 to 1.5 s, `etcdctl` gave up three times of three, and the hand-over then came.
A second reader found that the two tests catch a leader that skips the reads, the record or everything. Neither fails any longer if it skips only the put of the head.
`TestALeaderThatCannotPutTheHeadDoesNotHandOverWhenAsked` was added for the mistake that those tests had stopped catching.
