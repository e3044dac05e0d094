# fringe-4: package `client` lost a stream's first watches when its password was set

**Found by** an independent test of the clients, with real processes.

**How it showed.** Clients opened watches while their password was set to the same one 58 times. Of package `client`'s 2,639, 33 ended with `invalid auth token`. Stock clients lost none.

**Cause.** A node leaves it to a resumable stream to sign in again. That did so only for watches that it was resuming, and passed on the refusal of a new one.

**Fix.** It signs in after any watch is refused for its token, or for having none, and then opens the stream again. If it cannot sign in, the caller gets the refusal.

**Cost.** One more call before such a refusal.

**Test.** `TestPackageClientKeepsAFirstWatchWhoseTokenEndsOnTheWay` in internal/server/proxy failed before.
