# known-N49: etcd's Go client can panic with "send on closed channel"

**Found by** a fault test on a starved machine. [That page](bug-M8-tests-on-a-starved-machine.md) had not reproduced it.

**Reproduced.** A program ends 10,000 watches at once, while a few of them have events and it asks for progress. The client panicked in two runs of three, within 20 rounds.

**Cause,** by the client's code. An event for a watch that is ending makes it send a cancellation early. At the answer it closes that watch's channel, and still has the watch on its list. A progress notice for the whole stream is then sent on that channel.
The server's answers are etcd's, though etcd was not run.

**Fix.** Once a stream of that client has canceled a watch, a request for progress gets one notice for each of its watches, and none for the whole stream. The client's callers see no difference.

**Turned down.** To withhold the answers to cancellations: a bare stream on that client's connection looks the same, and waits for them. To go back to one notice after a while: a client that was paused reads both responses at once.

**Cost.** More responses for such a stream. A bare one sees notices under its watches' ids, as it already could.

**Test.** `TestTheStockClientSurvivesProgressNoticesWhileItsWatchesEnd` is now in internal/server/proxy, and runs at nodes, through a proxy and with package `client`.
It slows the client's requests, and panicked in five runs of five before. Its first form could run for minutes with no panic.
