# F115: A node that had restarted without a leader ended the watches of stock clients with a password

**Found by** a tester of the clients, with real processes. It is a case that [F84](bug-F84-a-sign-in-at-a-node-that-is-cut-off.md)'s fix missed.

**How it showed.** One node restarted and could not hear its peers, or all were killed and one came back first. Of 20 watches of etcd's Go client, 18 to 20 ended with `request timed out`. That breaks promises 5 and 15.

**Cause.** A node that has yet to catch up answers each call with that error before its handler runs, so F84's answers were never given.

**Fix.** It gives them there too: an `Unavailable` in Cairn's words to a sign-in, and a refused stream to a watch if the node is left behind.

**Test.** The two in internal/etcdapi/starting_test.go failed before. The tester's cases then kept all their watches. A first rerun was void, since its directories were deleted under it.

**Cost.** None.
