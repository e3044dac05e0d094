# paths-1: a paused client keeps its account's room for responses

It showed where the client's HTTP/2 window fills before its socket does. [clients-E6](bug-clients-E6-a-paused-reader-is-cut-off.md) has the case of a full socket.

**Found** by an independent test of the fixes, with real processes. A node of 1 GiB had 100 keys of 100 KB. A stock Go client had 30 lists under way when it, or its proxy, got SIGSTOP.
Each list of another process at that address then waited 20 s, and failed with `ResourceExhausted`, for all the 150 s that were tried. A read of one key worked, and so did a list from another address. After SIGKILL instead, a list took 0.3 s.
Before the change for clients-E6, two runs of three with default windows stayed stalled. None of three did so on 13136ef0. Nothing is lost, and no answer is wrong.

**Cause.** A unary response counts against its account until it has been written. Only `TCP_USER_TIMEOUT` takes back the room of one that is not read, and that never fires while the socket has space.
With users, the code has the same happen to that user's clients on any machine.

**Fix.** While any response waits for room, a node or a proxy pings each connection that keeps room for a blocked one. If it neither answers nor moves data for 15 s, it is closed, as the kernel closes a full one after 20 s.

**Turned down.** To abort the stalled calls. The paused client's other lists would take their room, for round after round, and a running client that takes its time over a `RangeStream` would lose it.

**Cost.** Such a client finds its connection closed when it goes on, so its writes that were under way end as unknown.

**Not the same kind.** N19, N20 and wears-4 also let a caller that does not read harm its neighbours, but by other ledgers. The callers of N19 and N20 answer pings, and HTTP/1 has none.

**Test.** `TestAPausedClientWhoseWindowIsFullGetsNoListAtItsAddressRefused` in test/e2e failed before. `TestOnlyAPausedClientWhoseRoomIsWantedIsDropped` in internal/server/grpcserver has the clients that are spared.
