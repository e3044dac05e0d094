# clients-E8: a clean restart ended stock clients' quiet watches as compacted

**Found by** an independent test of the clients, with real processes.

**Cause.** A node sent its last progress notices only if the stream's context had not ended, and a stop ends that very context. So does the loss of a leader that the client requires.
At a proxy a stop looked like a cancellation, after which nothing is handed over.

**Fix.** A node goes by the call's own context. A proxy's stream takes the cause of its context's end as its error, if that is `Unavailable`.

**Cost.** A stop first sends a notice to each watch that would resume from a compacted revision.

**Test.** `TestACleanStopLeavesAQuietWatchARevisionToResumeFrom` in internal/server/proxy failed before, at a node and at a proxy.
