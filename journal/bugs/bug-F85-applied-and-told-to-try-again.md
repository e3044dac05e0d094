# F85: A write without an id was told "applied" with a code on which npm's client repeats it

**Found by** a tester of the clients, with real processes.

**How it showed.** A node lacked a value, and could not reach the bucket. A transaction that put one key and read that value was applied, and answered with `applied at revision N` as `Unavailable`. npm's client repeats any call on that code.
So a put was applied three times, and a create-if-absent that had won came back as `succeeded = false`, with no error. That breaks promise 15.

**Cause.** The code invited another copy, which is right only under an id.

**Fix.** To a write without an id that error is always `AlreadyExists`. This is done where errors leave a node or a proxy, and at the JSON gateway, whose 503 balancers repeat.

**Tests.** `TestOnlyAWriteWithAnIDIsInvitedToAskAgainForItsResponse` in internal/server/etcdapi failed before. `TestAJSONTransactionIsRefusedAsAListIsUnlessItWrote` had demanded the 503, and now demands 409.

**Cost.** None. An unknown outcome is still `Unavailable`, as with etcd, and npm's client repeats that too.

**Attacked** at e13a727, with real processes. npm's client got `AlreadyExists` from a node and through a proxy, JSON got 409 through a proxy, and each write was applied once.

A second reader found the change to the test justified. It catches three planted mistakes. It asks less in one way: the package's tests of JSON no longer notice if a write with an id gets 409 in place of 503.
