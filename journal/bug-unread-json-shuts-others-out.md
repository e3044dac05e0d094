# One unread JSON response shut everyone out

Found while mending V3

**How it showed.** By reading, and then in the test below: after a client asked the gateway for a large list and did not read it, every other client's request was refused.

**Cause.** A response takes three times its size as JSON. That was added to the bytes in flight whether or not it fitted, which could put the whole node over its limit.

**Fix.** What does not fit its client's share joins the overdrafts, which count against nobody. If those are full too, the response is dropped: a list is refused, and any other call gets `request timed out`.

**Test.** `TestJSONThatIsNotReadShutsNobodyElseOut` in internal/etcdapi.

**Still open: events.** A JSON watch's events are counted whether or not they fit, so unread ones of about a third of `--max-inflight-bytes` still have everyone's requests refused.
They cannot be dropped as a response is, since a slow watcher must miss nothing. Sending them to the overdrafts regardless would leave the memory unbounded. The cure is
to hand the room that the node waited for over to the gateway, which was not built. `TestEventsThatAreNotReadAsJSONShutNobodyElseOut` shows it.

**Cost.** Many large JSON responses at once may be refused after they were built.
