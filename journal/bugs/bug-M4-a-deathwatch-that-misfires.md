# M4: A deathwatch that misfires leaves a node that nobody can connect to

**It showed** when the watcher was sent signal 50, which it takes for its parent's death. The node stayed ready, and never took another connection.

**Cause.** The watcher shuts down the listeners too. `Accept` then fails with `EINVAL` for good, which its callers took for a lack of descriptors.

**Fix.** A listener that finds itself shut down listens again on the same socket. So a misfire only breaks the connections that were open. If that fails, the listener
reports that it is closed, and a node without its client port exits. Failovers are slower until the node restarts, as after any death of the watcher.

**Test.** `TestAWatcherThatMisfiresBreaksOnlyTheConnectionsThatWereOpen` in `internal/process/fastclose`. The original reproduction passes.

**Cost.** None.

**Attacked,** only by reading, and by running its test without the fix and on one busy core. Nothing was found.
