# F94: One refused watch ends an npm client's healthy watches

**Found by** a tester of the clients, with real processes.


**How it showed.** A watch was refused. (a) A quiet one on that stream then ended as compacted, at a node and through the proxy. (b) If the refusal was for an expired token, every running watch ended with `invalid auth token`.
The watchers are told, and on etcd they go on. That breaks promises 57 and 17.

**Cause.** [F82's fix](bug-F82-a-refusal-stopped-the-other-watches.md) ends the stream. The client resumes each watch from its last response, with its old token. That fix stays: without it, later watches are silent.

**Fix** of (a) at the proxy. It sends [F83's notices](bug-F83-a-change-of-rights-and-a-quiet-watch.md) between the refusal and the end.

**Test.** `TestNpmsQuietWatchOutlivesTheRefusalOfAnother` in internal/server/proxy.

**Cost.** A watch can get a notice that it did not ask for.

**Fixed later:** (a) at a node itself, as `TestNpmsQuietWatchOutlivesTheRefusalOfAnotherAtANodeToo` shows, and [(b)](bug-known-F94-a-refusal-ends-npms-watches.md).

**Attacked** at e1b317d, with real processes. The first case now passes through the proxy. Six npm clients that read slowly had about 98 watches refused each, at a node and through a proxy with 4 MiB for streams, while nodes were paused and killed.
Their other watches missed and repeated nothing. Whether a stream was shed just as it was ended is not known.
