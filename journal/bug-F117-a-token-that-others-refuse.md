# F117: While commits were slow, a node gave out tokens that the others refused

**Found by** a tester of the clients, with real processes.

**How it showed.** Without voters and with 2 s puts, `auth enable` ended all 20 watches of stock clients that had a password, with `invalid auth token`. That breaks promises 5 and 64.

**Cause.** A node logs its signing key once authentication is on. A sign-in waited 2 s for that, and then gave out its token all the same.

**Fix.** Unless the key is on record, it waits for as long again as a write may take, and then fails with an `Unavailable` upon which clients try again. Halted and read-only nodes, which log nothing, are as before.

**Test.** `TestANodeGivesOutNoTokenThatTheOthersWouldRefuse` in internal/etcdapi failed before. The tester's case then kept all its watches.

**Cost.** Availability. A node that has been unable to write since it started, since `auth enable`, or for two of `--token-ttl`'s spans and at least two hours, signs nobody in. Its tokens used to work at that node alone.
