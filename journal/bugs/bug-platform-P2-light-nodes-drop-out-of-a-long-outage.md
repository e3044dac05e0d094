# platform-P2: Light nodes stop serving early in an outage of the bucket

**Found by** an independent test of an outage. A light node keeps the whole backlog on its small disk. Once that is full it sends its clients away until the bucket is back, while the voters have room for hours. No write is lost.

**Cause.** Every reader of history counts on memory, the backlog and the bucket meeting without a gap ([1050](../1050-light-nodes.md)). A light node therefore spills as a full one does.

**Still open,** as known issue 66. These were worked through against the code, and none was built.

| option | what stops it |
|---|---|
| Delete the oldest files, keep their descriptions, and make a file again from a peer's records when a reader wants it | A recruited light node would become a voter with a hollow backlog, and the protocol's `holdsTip` would count it as a copy. So it needs a new rule in the protocol, with a model. A restart would also find a backlog that does not begin at the tip, which it takes for a bucket that was rolled back. |
| Spill only the summaries, and get the values from the peers' backlogs, as [watches-W1](bug-watches-W1-a-light-node-could-not-replay-an-outage.md) now can | It has the first obstacle too, and helps only with large values. It needs a new kind of chunk, which `cairn recover` must not upload. |
| Give the backlog the room of the light node's caches | That is at most 4 of its 10 GB, so it turns five minutes into eight, and every read would then go to a voter. |

**Meanwhile** the manual says how much disk a light node needs for an outage, and the alert [no longer counts it](bug-platform-P3-writes-stop-in-0-s.md).

**Test.** `TestALightNodeServesThroughAnOutageThatOutgrowsItsDisk` is marked.
