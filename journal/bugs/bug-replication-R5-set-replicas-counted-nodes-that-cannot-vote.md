# replication-R5: `cairn set replicas` counted nodes that cannot vote

**Found by** an independent test of replication. That `--unset` was not checked was found by reading.

**How it showed.** With three full nodes and four small light ones, `replicas=7` was accepted. The cluster then had no voters, so a put took 367 ms instead of 2, and an outage of the bucket stopped all writes. `--unset` could bring back a flag's quota that the keys had outgrown.

**Cause.** `checkFits` counted every member that was not silent, and looked only at the values that were set.

**Fix.** A node counts the members that vote, and those that the leader would seat, by the same two functions: `hasRoomToVote` for a light node and `tooSmall` for any. A setting that is unset is checked at the flags' value. For the quota that is the leader's flag. For the replicas it is the asked node's own, since a value by flags takes effect only if all nodes have it.

**Tests.** `TestSetReplicasCountsOnlyNodesThatCouldVote`, and `TestSettingsChangeWithoutARestartAndOutliveOne`. That one used to unset a quota that its keys had outgrown. It now expects the refusal, and deletes the keys first.
