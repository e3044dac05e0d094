# callers-4: a watch from the present was given a write from before it (open in part)

**Found by** an independent test of the clients, with real processes. etcd does the same.

**Cause.** Until such a watch has had a response, etcd's Go client resumes it at the revision of its creation, and not after that.

**Narrowed.** A node that ends a stream itself first sends a progress notice to each such watch, if that revision may have changed its keys. That covers a clean stop of a node, and a change of rights that ends the stream, by any route.
`TestAStockClientThatIsMadeToResumeGetsNoWriteFromBeforeItsWatch` in internal/server/proxy failed before.

**An attempt that failed.** The proxy gave a notice to every such watch as its stream ended. It cannot tell which need one, and four tests that expect no empty response failed, as programs would.

**Still open** if the connection breaks, or the proxy stops before the revision has moved. Take two runs, in which a node is asked for a watch from revision R. In one the client resumes a watch that began after R, and must not get R.
In the other a program wants R. The bytes are the same. A notice straight after the creation would prevent the first run, but "put, then watch, then read `Events[0]`" is plain use, and would panic with no fault at all.
A creation's header that is one too high would name a revision that does not exist. `TestAStockClientWhoseConnectionBreaksGetsNoWriteFromBeforeItsWatch` is marked.

## It happens with etcd too

`TestTheGoClientResumesAWatchOfEtcdFromTheWriteBeforeIt` shows it with etcd as the server. So it is listed beside that client.

## Second reading

**Shown with etcd.** The test passed. It breaks the stream of the real client in an interceptor, with etcd as the server, and the first event is the write from before the watch.
