# drills-8: a recovery that lost a live import's switch left a cluster that refused everything

**Found by** an independent test of the operator's tools.

**How it showed.** The switch was confirmed during an outage of the bucket, and all voters were then lost. The command said `Recovered`. The cluster was importing again, at a revision that etcd would never reach, so it refused writes, a snapshot, a restore and another switch.

**Cause.** The recovery jumped a state that can only repeat etcd's revisions.

**Fix.** The plan finds out whether what survives still follows etcd. If so it refuses, since to import again loses less. With `--accept-loss` the jump's own entry carries a switch, so no head ever has a jump without one. Only the real switch brings the leases, so each that a key names gets 24 hours: one that ended early would delete keys, and one that ends late can be revoked.

| option | why not |
|---|---|
| Leave out the jump, so that the import can go on. | If a switch was lost, the cluster has given out revisions after it, and would give them out again. |
| Always refuse. | With etcd gone, nothing could get the keys out of the bucket. |
| Always end the import. | Before the switch etcd still serves, and two stores would take writes. |

**Cost.** For a cluster that began with an import or has dropped its first chunks, the plan reads one snapshot's metadata.

**Test.** `TestARecoveryLeavesNoImportThatCouldNeverEnd`, with and without the head, and with the switch in a saved log.
