# known-N32: a read of an old revision once hung in an outage

**Not reproduced,** which does not show that it is sound. No test is kept, since none failed. **Found by** one run under the race detector, in [516](../516-putting-the-quicker-parts-together.md).

**What was run.** The test that showed it, `TestNoCallFailsInAnOutageThatOutgrowsTheLeaseAndTheMemory/silence` in `test/faults`: once without the race detector and once with it. Both passed.

3755edad mended one likely cause, and [store-D7](bug-store-D7-reads-wait-behind-the-bucket.md) is another with that symptom. Neither is proved to have been this one's.
