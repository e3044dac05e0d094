# A real control plane in CI

**Problem.** Kubernetes 1.34 had been run on Cairn only by hand. That found that an outage of the bucket cost both controllers their elections,
which no test could have shown: test/compat had an API server, but no scheduler and no election.

| where the programs come from | |
|---|---|
| Built from `k8s.io/kubernetes` | not tried: the module could not be had |
| **conda-forge's `kubernetes-server`** | installed in 1.5 s, from a cache nearby |

test/compat/controlplane starts an API server, a scheduler and a controller manager behind `cairn proxy`. There are no kubelets, so the controller that judges machines is off.
Each fault strikes once the first of 50 new pods has been bound. The outage outlasts the leader lease. At the end the nodes start again from the bucket alone, which must have every binding.
It takes 40 s on four shared cores, beside the other suites, and passed five runs of five on a machine whose load average reached 200.

- **Elections.** At Kubernetes' deadline of 10 s a starved machine would lose them on any store. So CI allows 60 s, and demands that pods are scheduled *during* each fault. `-impatient` gives the real deadline.
- **Lists.** The test's watch resumes but never lists, and the API server's count of its caches' lists must not move. A compaction planted in the switch fails the test.
- **A wrong guess.** The first version demanded one list for each kind, and failed in both tests: service accounts are counted twice from the start. It now compares with the counts before the first fault.

`TestAPIServerRidesThroughLeaderKillsWithoutListingAgain` has [failed on a starved machine](516-putting-the-quicker-parts-together.md). Three copies of its case with a watch cache, on two cores, passed six runs of six. It is unchanged.
