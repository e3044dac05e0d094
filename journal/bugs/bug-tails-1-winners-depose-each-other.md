# tails-1: winners deposed each other while they read the unnamed chunks

**Found by** an independent test of [the fix that has a winner inherit those chunks](bug-known-N13-a-rollback-with-the-records.md#chunks-of-the-heads-own-leader), which caused it.

**How it showed.** With puts of 2 s, a lone leader was killed under load, and two other nodes started. Each won, and stepped down 16 s later. Nothing was lost, but nobody served.

**Cause.** A winner read up to 48 chunks in turn, with three requests each. One that has not announced its win within two thirds of a lease gives way, and its successor began again.

**Fix.** The chunks are read together, with one request each. After a failure they are read singly, for a bucket that throttles.
A slow link would still outlast any limit, so the time of that reading is not held against a winner. It counts again once the read of a single chunk fails.

| Case, on real nodes | Before chunks were inherited | With the bug | Now |
|---|---|---|---|
| Values of 70 kB | 30 s | over 120 s | 30 s |
| Reads of 200 to 300 ms | not run | over 120 s | 31 s |
| Values of 10 and 100 kB | 29 and 31 s | 35 s | 29 and 30 s |
| 1 s for every request | 37 s | 49 s, and over 120 s | 37 s |

**Weighed, and not built.** To keep what was read across epochs would still cost a takeover for every 10 s of reading.

**Cost.** A winner that can put the head but cannot get a chunk gives way later, by the time that two reads take to fail with their retries. If they hung, [that was minutes](bug-mended-1-a-winner-whose-reads-hang.md). On a slow link a takeover still waits for the download.

**Test.** `TestATakeoverEndsHoweverLongTheChunksTakeToRead` in test/sim, with a planted mistake.
