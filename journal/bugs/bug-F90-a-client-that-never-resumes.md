# F90: A node that was cut off silenced python3-etcd3gw's watches for good

**Found by** a tester of the clients, with real processes.

**How it showed.** A follower was cut off for 25 s. The watcher had no further event and no error, also after the cut healed. On etcd it gets every event then. That breaks promise 5.

**Cause.** The node ends its watch streams, so that clients resume them elsewhere. This client does not resume, and [reports nothing](bug-F91-a-client-that-reports-nothing.md).

**Fix.** The node keeps a JSON watch whose user agent is that of Python's `requests`. Nothing else tells this client from one that resumes.

**Test.** `TestANodeThatIsLeftBehindKeepsTheWatchOfAClientThatWouldNotNoticeItsEnd` in internal/server/etcdapi.

**Cost.** Other programs that watch through `requests` wait for the cut to heal too, as on etcd, unless they require a leader or change their user agent. That breaks promise 25.

**Attacked** at f85151f, with real processes. In three cuts of 25 s python3-etcd3gw got every event, directly and through a proxy, also when its node had to restore from the bucket. When its right was revoked during a fourth, it got none from after that.
python3-etcd3 is told that its stream has ended, but then opens others with no pause until the cut heals: about 10,000, for 16 to 20 s of its CPU. It does not behind a proxy, or on etcd.

**Still open** as the cost above: other programs that use `requests` wait for the cut to heal.
`TestANodeThatIsLeftBehindSendsAwayAWatcherThatUsesPythonsRequests` in internal/server/etcdapi is marked.
