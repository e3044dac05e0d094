Replaced by [428](../428-faults-that-are-not-ours.md).

# F100: After a new password, python3-etcd3 watched again and silently got nothing

**Found by** a tester of the clients, with real processes.


**How it showed.** A password was set again, which ended the stream. The program watched again. That call returned normally, and no event or error ever came. That breaks promises 5 and 17.

**Cause.** The client never signs in again, and takes the refusal of its old token for success. [F82's fix](bug-F82-a-refusal-stopped-the-other-watches.md) left etcd's own refusals as they are, but on etcd the first watch would have gone on.

**Fix.** If Python's stream has never had a watch, a node or proxy ends it with `invalid auth token` in place of that refusal, and the call raises.

**Test.** `TestPythonIsToldThatItsTokenIsStaleIfItHasNoWatchToLose` in internal/server/proxy.

**Cost.** The program must make a new client, to sign in. On a stream that has had a watch, the first refusal for an expired token is as silent as on etcd.

**Attacked** at e1b317d, with real processes. After a new password every new watch raised `invalid auth token`, at a node and through the proxy. One flaw showed, which is older than this fix: if a right was revoked and granted again 2 s later,
the watch that the program made in between was refused with `permission denied`, and was as silent. On etcd the first watch went on.

**A second fix,** for that, as the tester had tried it. A missing right ends such a stream too. `TestPythonIsToldThatItLacksARightIfItHasNoWatchToLose` failed before.
On a stream that has a watch, that client still overlooks such a refusal, as it does on etcd.
One case of `TestARefusalEndsTheStreamOfAClientThatWouldOtherwiseFallSilent` had demanded the silent refusal, and now demands the error.

**Attacked** at 5f08a42, by running that case again at a node. In three runs of three the call raised until the right was back, and the next watch got its event.
A second reader found the changed case as strict: it fails without the fix, at a node and at a proxy. That a stream with a watch outlives such a refusal is checked only by the unit test.

**Still open** on a stream that has had a watch. To end it would stop watches that this client never resumes.
`TestPythonIsToldThatItsTokenIsStaleThoughItHasAnotherWatch` in internal/server/proxy is marked.
