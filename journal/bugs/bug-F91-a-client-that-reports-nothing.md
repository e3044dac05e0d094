Replaced by [428](../428-faults-that-are-not-ours.md).

# F91: python3-etcd3gw is not told that its watch was refused or has ended

**Found by** a tester of the clients, with real processes.

**How it shows.** The watcher gets no event and no error. On etcd that happens after a compaction, a refusal for want of permission, or a restart of its node. Cairn adds a watch from the present at a read-only node,
one beyond a limit, one from another history's revision, and a stream that ends because its rights or password have changed.

**Cause.** The client passes only events on to its caller. It skips any response with `created`, ignores `canceled` and the HTTP status, and reads in a thread whose exception or end nobody looks at.

**Tried.** Three answers were run against it: a refusal, etcd's own form of the compaction error, and the end of the stream with an error. It was silent after each. By its source, only a connection that fails before the response's headers
would raise an error, which would hide the reason from every other JSON client. Where waiting is an answer, Cairn now waits: see [F81](bug-F81-a-refusal-that-nobody-heard.md) and [F90](bug-F90-a-client-that-never-resumes.md).

**Test.** `TestPythonGatewayClientIsToldThatItsWatchHasEnded` in test/compat/clients, marked as expected to fail.

## Narrowed: a redirect that cannot be followed

We had overlooked that the reason need not be hidden, nor other clients touched. The client calls `requests` in its caller's thread, and that raises an exception for a redirect to an unknown scheme, with the address in its text.

**Fix.** If the first response to a watch of `requests` is a refusal for a reason of Cairn's own, or has a status of 500 or more, it is sent as a 307 to `watch-refused:` and the reason, and the stream ends.
That covers every limit, a read-only node and known damage, at a node or a proxy.

**Tests.** `TestAWatchOfPythonsRequestsIsRefusedSoThatItRaises` in internal/server/etcdapi, and with the real client and processes `TestPythonGatewayClientIsToldOfRefusalsThatEtcdLacks`. Both failed before.

**Cost.** Other programs that watch through `requests` get that exception too, where they had a response or a status, unless they change their user agent. It is one more listed difference from etcd.

**An attempt that failed.** A trial build did the same for a start revision that is compacted or of another history, and etcd3gw was told. But a watcher of a dozen lines on `requests`, which goes on from `compact_revision` and tries again after
an exception, got no event in 20 tries. With etcd's answer it has one at its second. So that silenced a correct client to help a faulty one. A stale token is the same, since such a program signs in again when it reads that reason.

**Why the rest cannot be fixed.**

- *At creation,* the two clients send the same bytes, and run the same code until `post` returns. So an answer raises in both or in neither. If it does, the correct one never reads etcd's answer. If not, the next case holds.
- *Once `post` has returned,* the client's caller waits on a queue. Only two lines put anything there: the caller's own `cancel`, and the one that passes on a member of `events`. So no bytes, and no way of closing the connection, reach the caller but as an event.
  An event that did not happen is a wrong answer, and the true ones are compacted, or no longer that user's to see.

Only the client can mend that.

**Attacked** at b89f418 beside c481400, with python3-etcd3gw and plain `requests`, at a real node, a proxy and HAProxy, and nothing broke. At `--max-watches`, 100 watches of 100 raised the exception at each, where all had been silent,
and there was room again afterwards. A body with 40 creates, of which the first 12 fitted, kept its stream and got their events. If the first is refused, the whole stream ends, with 3 creates or 20,000.
A program that is still sending its body may then get a broken pipe in place of the reason. A duplicate id, a malformed body and a key with `cairn: ` in it were answered as before.
Statuses of 500 or more were only read, and read-only nodes and TLS were not tried. No existing test was changed.
