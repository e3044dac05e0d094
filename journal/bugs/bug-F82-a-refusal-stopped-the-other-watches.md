# F82: Revoking the right to one key stopped an npm client's other watches for good

**Found by** a tester of the clients, with real processes.

**How it showed.** A client of npm's etcd3 watched three keys, and lost the right to the first. That watch was told. The other two never connected again, and had no error. The same happened when the password was set again.
And python3-etcd3 said nothing of a watch that a read-only node or `--max-watches` refused. That breaks promise 5.

**Cause.** The node ends the stream, and refuses the watch at fault when it is resumed. npm's client asks for one watch at a time, and after a refusal never asks for the next. Python's takes a refusal for success.

**Fix.** A node or proxy sends the refusal, and then ends the stream with `Unavailable` and the reason. npm's client resumes the other watches, and Python's reports the error. It does so only for gRPC's user agents for Node and Python,
and for Python only if the reason is not one of etcd's. That includes a watch that is canceled for damage.

**Turned down,** from the clients' sources. No one answer suits all:

| Answer | What goes wrong |
|---|---|
| cancel only the watch at fault | Python's client ignores that, and Go's hides the reason. npm's still sticks if the right goes while it is disconnected. |
| cancel it with a `compact_revision` | All three report a compaction that never was. |
| end every client's stream after a refusal | Go's resumes its quiet watches from their last events, which may be compacted. |

**Tests.** `TestARefusalEndsTheStreamOfAClientThatWouldOtherwiseFallSilent` in internal/server/proxy, and `TestNodeClientKeepsItsOtherWatchesWhenOneLosesItsPermission` in test/compat/clients, with the real client.

**Cost.** npm's client opens one more stream for each refusal. Python's other watches on that stream end too, with the error. A balancer that replaces the user agent brings the bug back.
After a new password, npm's watches each get `invalid auth token`, where on etcd they go on.

**Attacked** at f85151f, with real processes. Through 108 revocations under load, while nodes failed, npm's client never stuck and skipped no event. It and python3-etcd3 were told of `--max-watches`, directly and through a proxy.
The fix has two more costs, which neither etcd nor the build before it has. A refusal ends npm's other watches with an error if they are quiet and their last events are compacted, even through a proxy, or if its token has expired.
And one case is not mended: after its password is set again, python3-etcd3 gets an error, but a watch that it then makes is refused in silence. On etcd its first watch goes on.
