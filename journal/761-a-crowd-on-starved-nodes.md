# A crowd on starved nodes

Decision: a few goroutines send each subscriber the newest view. [X6](bugs/bug-X8-when-to-leave-a-slow-node.md) stays open. 2027-01-08. Stands.

## The problem

In `TestACrowdOfClientsRecoversFromTheLeadersDeath` each node has about a sixth of a core, and 6,000 stock clients use nearly all of it. They pass, even through collections of 3.3 s. So the earlier guess,
that the collector is the cause, was at most half right. It starts a stall, and the package's answers to a stall prolong it:

- A node that is late is reported silent, or says that its data is stale. Each such change woke 6,000 goroutines, which each encoded the view. That was 26% of a profile.
- Every client probes a node that is reported, and then the others. The nodes served 100,000 to 136,000 probes in a run, which is more than they did puts.
- Copies time out and go to another node, watches follow them there, and a client that has seen no revision for 10 s asks for one.

## What was tried

Runs of one group were side by side on a busy machine, with a core each. The figure is the worst of the five windows that the test judges, where 12,000 writes are due and 9,000 pass.
The rows without a mechanism are experiments, since each of those keeps a promise of [the guide](../docs/guide/clients.md#when-a-node-is-left).

| group | client | worst window | probes | `Status` calls | watch streams opened |
|---|---|---|---|---|---|
| 1 | stock | 11,920 | 0 | 0 | 6,000 |
| 1 | the package, before | 0 | 119,000 | 29,000 | 10,000 |
| 1 | **with views from a few goroutines**, as in all that follow | 13 | 117,000 | 26,000 | 22,000 |
| 2 | the same, twice | 579, 20 | 136,000, 133,000 | 26,000, 37,000 | 18,000, 22,000 |
| 2 | streams follow only calls that have settled and are quick, twice; reverted | 1,800, 0 | 134,000, 123,000 | 38,000, 25,000 | 14,000, 12,000 |
| 3 | stock | 11,535 | 0 | 0 | 6,000 |
| 3 | no probes, no node left, none judged to be behind | 6,978 | 0 | 14,000 | 15,000 |
| 3 | no probes, no node left, no time limit on a copy or a revision | 9,298 | 0 | 9,000 | 12,000 |
| 3 | without any of those | 11,943 | 0 | 6,000 | 8,000 |

In a fourth group the nodes got a third less processor time, and everything failed, even the last row without heartbeats and spreading too. It had no stock client.

So the three connections, the views, the heartbeats and spreading are affordable. What is not is the rest together, and no one part of it was enough. Holding streams back spared a third of their moves, and saved no run.

The new way to send views did not save one either. We kept it since a change is now encoded once, and wakes no goroutine for a client that reads. In the one profile since, it was under 9% where it had been 26%, though the two had different numbers of changes.

## Next to try

A client could neither probe nor redial a reported node on which it has no call, and only keep new calls from it. That is two thirds of the clients. And a node could say in its view that the whole cluster is slow, so that
a fleet lengthens its time limits at once. Today each client learns that from its own mistakes, and makes too few calls to learn it in time. Both change when a node is left, and need the fault tests' full attention.
