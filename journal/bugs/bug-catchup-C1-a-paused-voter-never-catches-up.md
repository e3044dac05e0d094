# catchup-C1: a voter that was paused for 3 s never catches up

**Found by** an independent study of catching up, on v0.5.0. It is open, as known issue 55.

**How it shows.** With the leader's link 70% full, the voter ran at 0.8 of the write rate for good, and the p99 of the leader's own clients passed a second.

**Cause.** Once the voter lags, a light node of its zone becomes the inlet and gets a second whole stream from the leader, which also takes the uploads back. The voter gets what is left of that link.

**What was tried.** In a trial build the other voter fed the laggard and its zone, and it was current in 4.3 s, or in 2.9 s with the smaller batches of catchup-C2. Restoring it instead did not help. Neither is merged.

**Test.** None: it takes one link that all of a node's streams and its uploads share.
