# clients-E6: a watcher on HTTP/2 that stops reading for 45 s is cut off (open)

**Found by** an independent test of the clients, with real processes.

**Cause.** `TCP_USER_TIMEOUT` is 20 s, so that a dead machine's responses do not count as bytes in flight for long. Linux also applies it to a live one whose window is full. The client is told, and can resume.

**Not tried.** To drop the option brings the dead machines back. A fix would read `TCP_INFO` itself, and close only a socket whose probes go unanswered.

**Test.** `TestAWatcherWhoseProcessPausesGoesOnAfterwards` in internal/server/etcdapi is marked, and takes `-known`.
