# paths-1: a paused client keeps its account's room for responses

**Fixed,** without cutting anybody off. The paused connection held its account's only overdraft, and stood first in its only line. Once an overdraft has lasted 2 s, responses for other connections now go to a further line with an overdraft of its own.
An account has four, so four paused processes under one name can still hold up the rest. The test below passes, and is no longer marked. The rest of this page is from before that.

It was open where the client's HTTP/2 window fills before its socket does. [clients-E6](bug-clients-E6-a-paused-reader-is-cut-off.md) has the case of a full socket.

**Found** by an independent test of the fixes, with real processes. A node of 1 GiB had 100 keys of 100 KB. A stock Go client had 30 lists under way when it, or its proxy, got SIGSTOP.
Each list of another process at that address then waited 20 s, and failed with `ResourceExhausted`, for all the 150 s that were tried. A read of one key worked, and so did a list from another address. After SIGKILL instead, a list took 0.3 s.
Before the change for clients-E6, two runs of three with default windows stayed stalled. None of three did so on 13136ef0. Nothing is lost, and no answer is wrong.

**Cause.** A unary response counts against its account until it has been written. Only `TCP_USER_TIMEOUT` takes back the room of one that is not read, and that never fires while the socket has space.
With users, the code has the same happen to that user's clients on any machine.

**Tried, and undone.** While any response waited for room, the node closed each connection that kept room, and neither answered a ping nor moved data for 15 s.
An independent test (queues-2) showed that this cut off honest readers at 30 KB a second: bytes counted as moved once they were queued, and the ping waited behind them.

**Left to try.** The same by the bytes that TCP has had acknowledged. Or, while an account's line stands still, a node could abort its calls that are stalled, as `endUnreadWatches` does for watches.

**Test.** `TestAPausedClientWhoseWindowIsFullGetsNoListAtItsAddressRefused` in test/e2e is marked as expected to fail, and needs `-known`.
