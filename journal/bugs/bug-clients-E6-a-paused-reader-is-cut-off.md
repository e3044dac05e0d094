# clients-E6: a watcher on HTTP/2 that stops reading for 45 s is cut off (open)

**Found by** an independent test of the clients, with real processes.

**Cause.** `TCP_USER_TIMEOUT` is 20 s, so that a dead machine's responses do not count as bytes in flight for long. Linux also applies it to a live one whose window is full. The client is told, and can resume.

**Tried, and undone.** Every 5 to 10 s a node or a proxy read each socket's `TCP_INFO`. It lifted the limit while the window was shut and no probe was unanswered. A real `curl` that was stopped for 45 s then got all its events. To drop the option would bring the dead machines back.

An independent test (paths-1) showed that a paused client then kept its account's room for responses, so healthy processes at its address were refused large reads for as long as it was paused. That is worse, and would have to be mended first.

**Test.** `TestAWatcherWhoseProcessPausesGoesOnAfterwards` in internal/server/etcdapi is marked, and takes `-known`.
