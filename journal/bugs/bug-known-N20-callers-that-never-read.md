# known-N20: callers that never read keep large responses waiting at a proxy (narrowed, and open)

**Found by** a review of what earlier pages had left, here [X5](bug-X5-what-a-proxy-keeps-for-streams.md).

**How it showed.** A proxy had 8 MiB for bytes in flight, and one connection had 5,000 streams of 2 MiB that were never read. Another such stream from their address got no answer in 30 s. Without them it took about 15 ms.
With 32 MiB and 2,000 streams of 1 MiB, a plain read was served in time.

**Cause.** There was no line at all. Each stream that lacked memory asked again at random times, so what was freed went to one of the 5,000.

**Fix.** A stream waits behind the earlier ones of its connection, and then behind one of each other connection from its address. Only the first asks for memory. The case above then passed with real processes.

**Cost.** None is known. Speed was not measured.

**Still open.** A stream that is not read keeps its room for about 10 s before it is cut off, so even behind one such connection a response can wait for two of those rounds.
Spread over 100 connections, the same streams still keep it waiting for over 30 s. JSON callers share one line, and a new stream takes free room without joining any.
What is left to try is to pass over a connection for as long as it has a response that it has not read.

**Tests.** `TestAStreamWaitsForMemoryBehindOnlyOneOfAnotherConnections` in internal/server/proxy: before the fix its stream waited behind 308 to 907 of 1,000, and now behind two.
`TestCallersThatNeverReadKeepNoLargeResponseWaitingAtAProxy` in `test/e2e` now has the 100 connections, and is still marked: run it with `-known`.
`TestOneConnectionThatNeverReadsKeepsNoLargeResponseWaitingAtAProxy` beside it keeps the first case, and must pass. It is slow, so it too needs `-known`.
