# kubernetes-W1: `helm upgrade` stopped a pod while none was ready

**Found by** an independent test with Kubernetes' own controllers. In an outage of the bucket, an upgrade stopped the leader, and so the cluster.

**Cause.** Under `podManagementPolicy: Parallel`, a rolling update deletes the last pod without looking at any pod's readiness.

| option | |
|---|---|
| `OrderedReady` | After all pods are lost, the first is not ready until the others run, and they are not made until it is. |
| `maxUnavailable` | Kubernetes 1.34 drops it unless a feature gate is set. |
| A hook before the stop | It only delays the stop, by the grace period. |
| **The chart looks up its StatefulSet, and refuses unless every pod is ready** | Chosen. `upgradeWhileNotReady` accepts the risk. |
| **`OnDelete`** | Chosen for the manifest, which can look nothing up, and offered in the chart. |

**Left.** With the chart's default, `kubectl rollout restart`, `helm rollback` and tools that render it without asking the cluster get past the check. `updateStrategy=OnDelete` covers those.

**Attempts at that,** with the API server and controllers of 1.34 and real nodes. `kubectl rollout restart` came in an outage, once for each row.

| | in the outage | why it is not the default |
|---|---|---|
| the chart as it is | The leader was stopped, and writes with it. | |
| the feature gate `MaxUnavailableStatefulSet` | No pod was stopped, and the rollout ended 27 s after the outage. | A chart cannot set it. It needs no change to the chart. |
| a `ValidatingAdmissionPolicy` that denies a pod's deletion unless the others are ready | The same, in 25 s. | It belongs to the whole Kubernetes cluster, so whoever has rights in one namespace could no longer install. It needs 1.30, and as tried it also denied a deletion by hand. |

`OnDelete` as the default was weighed too. `helm upgrade` would then report success and leave the old image and settings running.

**Cost.** An upgrade that mends pods needs the value. The manifest's pods are restarted by hand.

**Test.** `TestNoChangeStopsAPodWhileAnotherIsNotReady`.

The script that first showed it expects the upgrade to succeed, and so ends with an error. With Kubernetes 1.34 its upgrade is refused with `only 0 of 3 pods are ready`.
