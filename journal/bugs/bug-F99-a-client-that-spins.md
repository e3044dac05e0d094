# F99: python3-etcd3 spun at a node that was left behind

**Found by** a tester of the clients, with real processes.


**How it showed.** During a cut of 25 s the client opened 8,000 to 11,600 streams, and used most of a processor.

**Cause.** It opens a new stream with no pause, and the node turned each down at once.

**Fix.** The node waits 250 ms before it turns down a stream of that user agent.

**Test.** `TestANodeThatIsLeftBehindDoesNotLetPythonsClientSpin` in internal/server/etcdapi.

**Cost.** A new watch learns of the error that much later.

**Attacked** at e1b317d, with real processes. In each of two cuts of 25 s the client opened 94 streams, and used 0.6 s of a processor.
