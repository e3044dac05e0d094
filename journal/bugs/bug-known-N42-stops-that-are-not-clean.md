# known-N42: a call failed as the last node stopped, and a read-only node stayed ready without its key

**Found by** earlier second readers.

## A call through a proxy, as the last node stops

Sent straight to the node, it finished. The proxy and package `client` closed the connection at the node's GOAWAY, to repeat the call at another node, and there was none.

**Fix.** They keep that connection for up to 5 s, until another node can be used. That alone failed the test: the first copy of a write had 2 s, and the stopping node took no second. So with one usable node a copy has 5 s.

**Cost.** An only node that answers probes but sits on a write is sent the next copy 3 s later. **Test.** `TestAProxyLetsACallFinishAsTheLastNodeStops` in test/e2e.

## A read-only node that lacks the new key

A head that it could not follow only went into its log. Now whatever keeps it from following for 3 s is trouble, and fails `/readyz`. **Test.** `TestAReadOnlyNodeThatLacksTheNewKeyIsNotReady` in test/e2e.

## A guest that exits with an error

This is not changed, because the error is true, and promise 226 asks for it. The head names the guest as a voter until the bucket is back. A guest was stopped, the leader was restarted, and the bucket came back:
the other two then waited for the guest. An exit with 0 would have told the operator that nothing depends on it. Any voter that stops in an outage does the same, after the same 20 s in which the bucket may return.

The test that asked for 0 was replaced by that run, `TestAGuestThatStopsSaysThatItsDiskIsNeeded` in test/faults.
