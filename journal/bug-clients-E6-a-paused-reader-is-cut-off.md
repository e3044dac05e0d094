# clients-E6: a watcher on HTTP/2 that stops reading for 45 s is cut off

**Found by** an independent test of the clients, with real processes.

**Cause.** `TCP_USER_TIMEOUT` is 20 s, so that a dead machine's responses do not count as bytes in flight for long. Linux also applies it to a live one whose window is full. The client is told, and can resume.

**Fix.** Every 5 to 10 s a node or a proxy reads each socket's `TCP_INFO`. It lifts the limit while the window is shut and no probe is unanswered, and otherwise sets it again. To drop the option would bring the dead machines back.

**Cost.** Two system calls for each connection in that time. A paused client keeps what it holds, as one whose HTTP/2 window fills first always did. If its machine then dies, the kernel's probes may be two minutes apart, and it takes two of them.

**Test.** `TestAWatcherWhoseProcessPausesGoesOnAfterwards` in internal/server/etcdapi failed before. A real `curl` that was stopped for 45 s got all its 50 events.
