# known-N42: two stops are not clean, and a read-only node stays ready without its key

**Open.** **Found by** earlier second readers. Each case was run again, and no fix was tried. The causes are from reading.

| case | cause | the test that is expected to fail, with `-known` |
|---|---|---|
| A guest that is told to stop exits with an error. | Leaving waits for the bucket, which is out. | `TestAGuestStopsCleanly` |
| A call that is under way through a proxy fails as the last node stops. Sent straight to the node, it finishes. | The proxy ends the connection at the node's GOAWAY. | `TestAProxyLetsACallFinishAsTheLastNodeStops` |
| A read-only node that lacks the new encryption key stays ready, with data that grows old. | A head that it cannot follow only goes into its log. | `TestAReadOnlyNodeThatLacksTheNewKeyIsNotReady` |
