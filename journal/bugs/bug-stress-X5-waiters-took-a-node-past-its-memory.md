# stress-X5: waiters for locks, within `--max-streams`, took a node past its memory

**Found by** an independent test of the system at its limits, with real processes.

**How it showed.** 15,000 callers waited for locks at a node of 512 MiB, which reached 575.

**Cause.** A stream is budgeted 16 KiB, and a waiter takes about 28.

**Fix.** A `Lock` or a `Campaign` counts as two streams.

**Options and wrong guesses.** To give streams only what the base and the keys leave would cut a 512 MiB node's to under half, for plain watchers too, though the base is seldom all in use.

**What is left.** The shares of a small node still add up to more than its memory, so one whose keys, writes and streams are all at their limits together may pass it (K155).

**Tests.** `TestAWaiterCountsAsTwoStreams` in internal/server/etcdapi failed before.

**Cost.** A node takes half as many waiters.
