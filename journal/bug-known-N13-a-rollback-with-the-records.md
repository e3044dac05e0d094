# known-N13: A leader that was away went on from a head that was put back with the records

**Found by** a reading of the limits in docs/operate/recovery.md, and shown with real processes by an independent test of outages.

**How it showed.** A leader was paused and cut off. The others went on, and crashed. `head` and `nodes/` were put back. The leader woke, and 20 confirmed writes were gone, though their chunks were in the bucket.

**Cause.** It checked the head against its memory and the records, and nothing else.

**Fix.** Whenever a leader that has served reads the records, it also lists the chunk after its tip. If a later epoch has gone on from there and made entries, it halts, as at a record.
An interrupted recovery leaves no entry of its own, and an undone one only its jump, so neither stops it.

**What failed.** The first form looked only if no quorum had been heard lately. But a leader that wakes hears what has waited in its sockets, and the story failed at its tenth seed. That is a planted mistake.

**Cost.** One or two short listings beside each such read. A takeover makes none, and nor does a write that a quorum or a lease covers.

**Seeds.** With this, N10 and J14, the 50,000 fresh seeds from 48,100,001 passed, and so did the share of each other kind of seed, 2,500 of them with a head put back.

**Still open.** The successor's chunks are put back too, or it had flushed none, or the node that was away must take over. In the first two the bucket is as if the others had died as the leader went away, and then it must go on.
For a takeover, and for a start with no disk left, a trace may survive, and no look for it was built: it would add a request to every takeover, or need a rule for an operator who has put a whole prefix back on purpose.
`TestALeaderThatWasAwayHaltsThoughEveryTraceOfItsSuccessorIsGone` is marked.

**Tests.** `TestALeaderThatWasAwayHaltsAtItsSuccessorsChunksThoughNoRecordTellsOfThem` in test/sim, two planted mistakes, and a model in test/model/putback.
