# callers-2: behind nginx, a sound store was called unsafe

**Found** by an independent test of the clients and the connectors.

**How it showed.** nginx lost one answer to a put of the probe, and sent the put to its other upstream. The node exited, and said that the store does not honour conditional puts.

**Cause.** The first copy had landed, so the second was refused, as were all its rivals. A race with no winner counted as proof.

**Fix.** After such a race the probe reads the object. If one of the race's puts has landed, it has proved nothing, and tries again. With one answer in five lost, 25 starts then had no exit.

**Test.** `TestProbeJudgesOnlyOnProof` in bucket, with a winner that is sent again.
