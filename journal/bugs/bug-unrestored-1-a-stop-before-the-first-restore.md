# unrestored-1: A node that was stopped as it started exited with 0, and had the only copy

**Found by** reading, and then shown with real processes.

**How it showed.** A value had rotted in the bucket, and in the cache of the one node that ran. The other node had a sound copy. It was started, got SIGTERM before it had restored, and exited with 0 within a second.
So it did if the signal came before it had joined. That status tells an operator that the disk may go.

**Cause.** A node without a state went by the damage that it knew of, and it knew of none yet. One that had not joined asked only whether it was still a voter.

**Fix.** If its disk has files of values, it makes the same checks as any node that stops. Before it has joined it can ask nobody, so it reads the bucket.
In the first story the bucket is now repaired from its disk, and in the second it exits with 1.

**A first attempt** took 21 s over an honest stop on a slow link, since the node had not yet heard its peer, and read the whole bucket. It now asks again after 3 s of reading.

**Cost.** Such a stop can take as long as a download of the data. A node with a new disk stops at once, as before.

**Test.** `TestANodeThatIsStoppedAsItStartsDoesNotExitCleanlyWithTheOnlyCopy` in test/faults.
