# F81: After 7 s without a leader, Python's and npm's new watches were dead, with no error

**Found by** a tester of the clients, with real processes.

**How it showed.** A watch from the present was made while two of three nodes were paused for 10 s. python3-etcd3 and python3-etcd3gw returned normally, and never had an event. npm's etcd3 reported `no leader`,
and no other watcher of that client ever connected. Both Python clients were as silent about [a start revision of another history](bug-A1-a-watcher-from-further-ahead.md). That breaks promise 5.

**Cause.** The node refused the watch, with one response that is both `created` and `canceled`. etcd sends that only for a caller's mistake, and of these four clients only Go's handles it.
A watch was also refused, with `request timed out`, if the node had to ask a leader about its rights and found none.

**Fix.** Such a watch waits for a leader. Ending its stream would not do: python3-etcd3gw does not notice that either. A revision of another history gets etcd's own form of the compaction error: `created`, and then `canceled` with a `compact_revision`.

**Tests.** In internal/server/etcdapi: `TestAWatchFromNowStartsAfterWhatTheLeaderHasConfirmedHoweverLongThatTakes`, `TestAWatchIsNotRefusedForWantOfALeaderToAskAboutItsRights` and
`TestAWatcherFromAHistoryThatJumpedFurtherIsToldToListAgain`. The first and the last used to demand the refusal.

**Cost.** Go's `Watch` blocks until there is a leader, its context ends, or the node finds that it is left behind. Later requests on that stream wait too. A caller that requires a leader is told after 3 s, as before.

**Attacked** at f85151f, with real processes. The first case passed. With two nodes paused for 16 s, new watches of Go, npm and package `client` waited and then worked, directly and through a proxy, also behind one that was given up.
One thing broke, as it did before this fix: python3-etcd3 with a timeout of 2 s, and 3 s without a leader. Its watch of one key timed out. Its next, of another key, took the late answer for its own, and got the first key's events with no error.
etcd answers at once. A second reader found the two changed tests as strict as before.
