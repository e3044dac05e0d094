# F115: A node that had restarted without a leader ended the watches of stock clients with a password

**Found by** a tester of the clients, with real processes. It is a case that [F84](bug-F84-a-sign-in-at-a-node-that-is-cut-off.md)'s fix missed.

**How it showed.** One node restarted and could not hear its peers, or all were killed and one came back first. Of 20 watches of etcd's Go client, 18 to 20 ended with `request timed out`. That breaks promises 5 and 15.

**Cause.** A node that has yet to catch up answers each call with that error before its handler runs, so F84's answers were never given.

**Fix.** It gives them there too: an `Unavailable` in Cairn's words to a sign-in, and a refused stream to a watch if the node is left behind.

**Test.** The two in internal/server/etcdapi/starting_test.go failed before. The tester's cases then kept all their watches. A first rerun was void, since its directories were deleted under it.

**Cost.** None.

**Attacked** at b89f418 with 30 stock clients that had a password and watched, at one endpoint, each pair, all three and a proxy. There were two runs with three voters and one with none. Each had, in random order: a kill, a clean stop, a pause, a restart that could not hear its peers,
a kill of all with one back 12 s early, a restart in an outage of the bucket, another at 2 s a put, and an emptied disk just before a silent outage. Most also reset the clients' connections. No watch ended, and each got every event once.
Nothing was found. Both tests failed 5 of 5 runs without the fix, and passed 60 of 60 with it under the race detector.
