# doors-5: a password that was set while etcd's Go client resumed its watches ended some for good

**Found by** an independent test of the clients, with real processes.

**How it showed.** A client was resuming 2,000 watches. Its password was set again, or authentication was turned on, and up to 12 of them ended with `invalid auth token` or `user name is empty`.

**Cause.** That client asks for one watch at a time, and gives up any that is refused. The node ends such a stream within 100 ms, and refused what it was asked for until then.

**Fix.** If that client's stream has a running watch, and its caller is no longer let in, it ends in place of the refusal. The client signs in, and resumes them all. All three of the tester's runs now pass.

**Cost.** None is known.

**Left,** by reading: a stream's very first watch is still refused if `auth enable` comes just before it.

**Test.** `TestAStockClientLosesNoWatchThatItAsksForJustAsItsPasswordIsSet` in internal/server/etcdapi failed before.
`TestAStockClientKeepsAFirstWatchThatItAsksForJustAsAuthenticationIsTurnedOn` in internal/server/etcdapi shows what is left, and is marked as expected to fail.
