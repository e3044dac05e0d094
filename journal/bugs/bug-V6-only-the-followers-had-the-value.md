Superseded in part by [410](../410-looking-for-damage.md).

# V6: Only the followers had the value

**How it showed.** An object was damaged, and the leader's cache lacked one of its values. The leader began a snapshot each minute and gave it up, though both followers had the value.

**Cause.** Only the leader takes snapshots, and only from its own node and the bucket.

**Fix.** A leader that gives up a snapshot for a lost value hands over to the next fit node by name, which has had the report of damage too.
It offers each node the lease once until there is a new snapshot. Asking the others for the value would need a new message between nodes, for a rare case.
The log of a node that lacks a value [names the key](bug-V2-ready-without-its-values.md).

**Tests.** `TestALeaderThatLacksADamagedValueGivesWayToANodeThatHasIt` in `test/faults`, and `TestALostValueGivesEachFitNodeOneTurnForEachSnapshot` in `internal/node`.
The original reproduction passes.

**Cost.** A handover, which pauses writes for about one put. If no node has the value, three nodes make six of them, and then stop.
Two nodes that each had what the other lacked could not make one snapshot between them until [H2](bug-H2-each-node-lacks-another-value.md) was fixed, which adds more handovers.

**Attacked.** The change was read, and nothing found beyond this: if each node lacks another of several damaged values, none can take the snapshot.
