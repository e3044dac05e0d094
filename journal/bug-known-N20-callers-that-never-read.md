# known-N20: callers that never read keep large responses waiting at a proxy

**Open.** **Found by** a review of what earlier pages had left, here [X5](bug-X5-what-a-proxy-keeps-for-streams.md).

**How it shows.** A proxy had 8 MiB for bytes in flight, and 5,000 streams of 2 MiB that were never read. Another such stream from their address got no answer in 30 s. Without them it took about 15 ms.
With 32 MiB and 2,000 streams of 1 MiB, a plain read was served in time.

**Cause.** By reading: callers at one address share an account, and so one line for room.

**Left to try.** A line for each connection, served in turn. No fix was tried.

**Test.** `TestCallersThatNeverReadKeepNoLargeResponseWaitingAtAProxy` in `test/e2e`, with `-known`.
