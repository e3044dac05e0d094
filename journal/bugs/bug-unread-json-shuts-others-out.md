# One unread JSON response shut everyone out

Found while mending V3

**How it showed.** By reading, and then in the test below: after a client asked the gateway for a large list and did not read it, every other client's request was refused.

**Cause.** A response takes three times its size as JSON. That was added to the bytes in flight whether or not it fitted, which could put the whole node over its limit.

**Fix.** What does not fit its client's share joins the overdrafts, which count against nobody. If those are full too, the response is dropped: a list is refused, and any other call gets `request timed out`.

**Test.** `TestJSONThatIsNotReadShutsNobodyElseOut` in internal/server/etcdapi.

**Events** cannot be dropped as a response is, since a slow watcher must miss nothing. They were counted whether or not they fitted, and at a proxy nothing waited for room at all.
Now the gateway has large responses of a watch announced, and waits for a room of its client's before it reads one. The room lasts until the JSON is written.
Sending them to the overdrafts regardless was tried first, and dropped: nothing bounded those.
The tests are `TestEventsThatAreNotReadAsJSONShutNobodyElseOut`, and in internal/server/proxy `TestJSONWatchesThatAreNotReadStayWithinTheProxysLimit`.
As at a node before, a JSON watch at a proxy now ends with `ResourceExhausted` if its client's line stands still for 20 s.

**Cost.** Many large JSON responses at once may be refused after they were built.
