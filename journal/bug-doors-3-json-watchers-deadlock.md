# doors-3: one large revision stalls a node's JSON watchers, and most are cut off (open)

**Found by** an independent test of the clients, with real processes.

**How it shows.** 80 JSON watchers with `prev_kv` were at a node of 1 GiB, and 10 MB of keys were deleted. None got anything for 15 s, and then 56 streams were reset. Over gRPC, or through a proxy, all got the events.

**Cause,** by reading. Two budgets are taken in opposite orders. The gateway reads a large response only once it has room for it, and the sender holds a piece of the reserve for values meanwhile. Streams that have room then get no piece.

**Left to try.** Nothing has been built, for lack of time. A gateway stream's sender should take its first piece only once the gateway has the room, which needs a signal between the two.

**Test.** `TestManyJSONWatchersAllGetALargeDeletion` in internal/server/etcdapi is marked, and takes `-known`. Its streams stall for 20 s, and end for lack of room. With a large reserve it takes 2 s.
