# fringe-1: a busy token ends at the other nodes while writes have stopped (open)

**Found by** an independent test of the clients, with real processes. 13136ef0 does the same.

**How it shows.** With `--auth-token-ttl 10`, writes stopped for 35 s. A token read at one follower five times a second. That node was killed, and the leader said `invalid auth token`. A new sign-in worked.
It takes a stop that is longer than the TTL, which is a day by default.

**Cause.** Only the log tells other nodes that a token has been used.

**Weighed.** To stop the tokens' clock with the writes would revive idle ones. Peers could tell each other of extensions, which takes a new message. Nothing was built.

**Test.** `TestABusyTokenLastsOnEveryNodeWhileWritesHaveStopped` in internal/server/etcdapi is marked.
