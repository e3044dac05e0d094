# One unread JSON response shut everyone out

Found while mending V3

**How it showed.** By reading, and then in the test below: after a client asked the gateway for a large list and did not read it, every other client's request was refused.

**Cause.** A response takes three times its size as JSON. That was added to the bytes in flight whether or not it fitted, which could put the whole node over its limit.

**Fix.** What does not fit its client's share joins the overdrafts, which count against nobody. If those are full too, the response is dropped: a list is refused, and any other call gets `request timed out`.

**Test.** `TestJSONThatIsNotReadShutsNobodyElseOut` in internal/etcdapi.

**Cost.** Many large JSON responses at once may be refused after they were built.
