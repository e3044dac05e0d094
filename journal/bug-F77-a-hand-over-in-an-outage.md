# F77: `etcdctl move-leader` during an outage of the bucket stopped all reads

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** Three healthy nodes were serving reads through an outage. The command, which the guide suggests for slow writes, made the leader step down. Nobody could win the lease, and no linearizable read was answered
until the bucket was back, in three runs of three. That breaks promise 34.

**Cause.** The leader looked only at its successor's log.

**Fix.** It puts the head, and steps down once that has landed. If it has not within a lease, it stays, and says so. A refusal alone would not do: an idle leader takes seconds to notice an outage.

**Test.** `TestReadsGoOnThoughTheLeaderIsAskedToHandOverInAnOutage` in test/sim, with a planted mistake that is the old behaviour.

**Cost.** A hand-over begins one put later. Writes go on meanwhile.

**Not changed.** If the successor alone cannot reach the bucket, another node takes over after a few seconds, and the command says so. If the bucket fails just after that put, it is [K1](bug-K1-a-hiccup-in-an-outage.md).
