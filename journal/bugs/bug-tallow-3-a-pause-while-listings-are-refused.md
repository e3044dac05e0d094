# tallow-3: While listings are refused, a short pause of the leader stops the cluster

**Found by** an independent check of the promises, with real processes.

**How it showed.** The bucket refused only listings, and the leader was paused for 0.5 s. No write or linearizable read was answered in the 45 s watched, in 2 of 2 runs, and in one of 13136ef0.
Service went on without the pause, and with the same pause in a total outage. It breaks promise 34.

**Cause.** The trial before a seal (`maySeal`) is only a put, but a winner needs listings before it serves (`listForWin`). The voters seal out a leader that could have gone on, and no winner can open its epoch.

**No fix was built.** It was found too late to test a change of the protocol. To try: have the trial list and read too, beside its put.

**Test.** `TestReadsGoOnThoughTheLeaderStallsWhileListingsAreRefused` in test/sim.

**Since then,** [a caretaker](../1040-a-caretaker-for-reads.md) answers the reads, and the test has lost its mark. Writes still wait for the bucket.
