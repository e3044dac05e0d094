# doors-3: one large revision stalled a node's JSON watchers, and most were cut off

**Found by** an independent test of the clients, with real processes. 13136ef0 has it too.

**How it showed.** 80 JSON watchers with `prev_kv` were at a node of 1 GiB, and 10 MB of keys were deleted. None got anything for 15 s, and then 56 streams were reset. Over gRPC, or through a proxy, all got the events.

**Cause.** Two budgets were taken in opposite orders. The gateway reads a large response only once it has room for it, and the sender holds a piece of the reserve for values meanwhile. Streams that had room then got no second piece.
The node took the others for streams whose clients do not read.

**Fix.** Once a response to the gateway has begun, each piece takes the place of the last without waiting. So a stream that has room waits for nothing that one without room holds.
And a stream that the gateway itself holds back is not ended as unread. It still gives up if its line stands still.
The other way, to take the first piece only once there is room, was not built: that piece is loaded before the response's size is known, to learn whether its values are lost.

**Cost.** While the reserve is overdrawn a piece is one value, so a stream can overdraw it by as much as its next value is larger than its last piece.

**Test.** `TestManyJSONWatchersAllGetALargeDeletion` in internal/server/etcdapi stalled for 20 s before, and failed. The original case now serves 80 of 80, in about 20 s on a busy machine.
Two smaller workloads passed without the fix, so the test keeps its size. No test shows the sparing of held-back streams by itself.
