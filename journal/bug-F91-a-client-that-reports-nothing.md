# F91: python3-etcd3gw is not told that its watch was refused or has ended

**Found by** a tester of the clients, with real processes.

**How it shows.** The watcher gets no event and no error. On etcd that happens after a compaction, a refusal for want of permission, or a restart of its node. Cairn adds a watch from the present at a read-only node,
one beyond a limit, one from another history's revision, and a stream that ends because its rights or password have changed.

**Cause.** The client passes only events on to its caller. It skips any response with `created`, ignores `canceled` and the HTTP status, and reads in a thread whose exception or end nobody looks at.

**Tried.** Three answers were run against it: a refusal, etcd's own form of the compaction error, and the end of the stream with an error. It was silent after each. By its source, only a connection that fails before the response's headers
would raise an error, which would hide the reason from every other JSON client. Where waiting is an answer, Cairn now waits: see [F81](bug-F81-a-refusal-that-nobody-heard.md) and [F90](bug-F90-a-client-that-never-resumes.md).

**Test.** `TestPythonGatewayClientIsToldThatItsWatchHasEnded` in test/compat/clients, marked as expected to fail.
