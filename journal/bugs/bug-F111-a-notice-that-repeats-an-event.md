# F111: Through the proxy, etcd's client 3.4 got an event twice

**Found by** a tester of the clients, with real processes. [F83](bug-F83-a-change-of-rights-and-a-quiet-watch.md)'s fix caused it.

**How it showed.** `etcdctl watch` 3.4 at a proxy got an event, and got it again when its user's password was set. That breaks promise 5.

**Cause.** Before such a stream ends, each watch that a checkpoint has moved gets a progress notice. A later event did not take that back, so the notice had the event's own revision. That client resumes at a notice's revision, and not after it.

**Fix.** A watch that has had an event since its last checkpoint gets no notice. It knows where to resume.

**Test.** `TestAWatchIsHandedOverWithNoNoticeAtTheRevisionOfItsOwnEvent` in internal/failover failed before. The tester's case passes.

**Cost.** None.

**Attacked** at b89f418 with `etcdctl watch` 3.4 and 3.7 at a proxy, over 20 events, 20 changes of the password and five kills, with and without other writes around each event. Each came once. At 2b1ef41, 3.4 got ten of them twice.
Nothing was found. The test failed 5 of 5 runs without the fix, and passed 60 of 60 with it under the race detector.
