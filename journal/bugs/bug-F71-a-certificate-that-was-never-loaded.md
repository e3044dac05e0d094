# F71: A replaced certificate was never loaded

**Found by** a tester of the promises, with real processes.

**How it showed.** New files were copied in as root, a client connected, and only then were they given to the node's user. The node kept the old ones for good. Nor did it notice files with the same size and time
as the old, as from a reproducible image. A list of revoked certificates would go unheeded in the same ways. security.md says that the next connection uses a file that is replaced.

**Cause.** A node loaded the files once for each change of their time, size or mode, even if that failed.

**Fix.** Each handshake reads them, and parses them if they differ from the last time.

**Test.** `TestAFileIsFollowedThoughItKeepsItsTimeAndSize` in internal/base/certs failed before.

**Cost.** Up to four reads of a file for each handshake, in place of as many `stat`s.

**Attacked** at e13a727, by reading and by running both cases again with a real node. The next connection got the new certificate in each. A replaced list of revoked certificates was not tried.
