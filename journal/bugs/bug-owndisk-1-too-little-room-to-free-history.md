# owndisk-1: A single node with under 96 MiB free never frees its last history

**How it showed.** `TestASingleNodeTakesPutsAgainOnceItsHistoryHasAgedOut` means to leave a node 100 MiB. Under the race detector, writes that were still in memory took some of that, and the node refused puts for good.

**Cause.** The chunks that led up to the last revision are kept until there is another. `roomIn` allows for that by lowering its reserve once all history has expired, but only to 96 MiB and twice the live data.
With less than that free, the put that would release those chunks is refused. Only another program can take the disk so low, since the node itself stops at 128 MiB.

**Open.** A lower reserve would only move the limit, and the reserve is what lets the node put a head and start again. The node could make an empty revision by itself, but clients would see that. It loses nothing and serves reads, and making room ends it.

**Test.** `TestASingleNodeWithLittleRoomTakesThePutThatWouldFreeItsHistory` is marked as expected to fail. It checks the rule, and runs no node.
