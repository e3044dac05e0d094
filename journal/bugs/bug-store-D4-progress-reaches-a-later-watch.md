# store-D4: the answer to a progress request reached a watch that was made after it

**Found by** an independent test of the store, with real processes.

**Cause.** A request that waited for a replay was answered for the whole stream, whatever watches that had by then.

**Fix.** A request remembers the stream's newest watch. If there is a newer one when it is answered, each earlier watch gets a notice of its own. The stream takes no next request until the hub has seen this one,
so a request that need not wait gets etcd's answer, even if a new watch follows it at once.

**Turned down.** To drop the request, as etcd does during a replay. The manual promises an answer.

**Cost.** A progress request holds up its stream's next request for one turn of the hub. A request that is made again after a failover can still reach a later watch, and is true of it.

**Test.** `TestTheAnswerToAProgressRequestReachesNoLaterWatch` in internal/watch failed before.
