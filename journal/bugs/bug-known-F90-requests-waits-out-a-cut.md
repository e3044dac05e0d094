# known-F90: a node that is cut off keeps the JSON watches of Python's `requests` (open)

**Found by** a test of the clients, with real processes. [Its first page](bug-F90-a-client-that-never-resumes.md) has the attempts. Nothing more has been tried since.

**Why it is open.** python3-etcd3gw never resumes a watch, and another program that uses `requests` may. Both send the same bytes. To end the stream silences the first for good, and to keep it only delays the second.

**Test.** `TestANodeThatIsLeftBehindSendsAwayAWatcherThatUsesPythonsRequests` in internal/server/etcdapi is marked.
