# L2: a refused watch used up an id after a move

**How it showed.** Through the proxy or package `client`, once a stream had moved, the watch after a refused one got an id one higher than etcd gives it.

**Cause.** After a move the client chose the ids, before it knew which requests the node would refuse.

**The first fix** gave a refused watch's id back. That came too late if the next request was on its way already.

**Fix.** The node chooses, as it does before a move, and is [told where to go on from](../../docs/reference/formats/client.md#streams-that-can-be-resumed). The client's own numbering is gone.
A request that resumes a watch is marked, so that it can name the id 0.

**Tests.** Those of `internal/failover/ids_test.go`. Two of them looked inside the client's numbering, and now ask real servers for the same ids.
`TestARefusedWatchUsesUpNoIDAfterAMoveThoughTheNextIsOnItsWay` fails without the fix.

**Cost.** A new key of metadata, and a new field. A client of this build needs nodes of this build.
