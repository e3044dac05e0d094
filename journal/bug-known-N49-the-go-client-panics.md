# known-N49: etcd's Go client can panic with "send on closed channel" (open)

**Found by** a fault test on a starved machine. [That page](bug-M8-tests-on-a-starved-machine.md) had not reproduced it.

**Reproduced.** A program ends 10,000 watches at once, while a few of them have events and it asks for progress. The client panicked in two runs of three, within 20 rounds.

**Cause,** by the client's code. An event for a watch that is ending makes it send a cancellation early. At the answer it closes that watch's channel, and still has the watch on its list. A progress notice for the whole stream is then sent on that channel.
The server's answers are etcd's, though etcd was not run.

**Not tried.** A node could withhold that client's answers to cancellations, as the load of the fault tests does. But a bare stream on its connection looks the same, and waits for them.

**Test.** `TestTheStockClientSurvivesProgressNoticesWhileItsWatchesEnd` in internal/server/etcdapi is marked, and takes `-known`.
