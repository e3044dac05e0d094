# Checking the proxy and package client under faults

**The fault runs' own load goes through all three routes at once, from the node that is to fail, with bare gRPC streams beside it.** 2027-01-05, stands.

Someone who had written none of the code listed what is promised, and then looked for the test that attacks each promise.

| promise | checked by |
|---|---|
| All five promises hold, and a write in flight applies exactly once. | The usual checks, on every story of `route_test.go`. |
| The caller sees a delay and no error, whether the node is paused, killed, isolated, or cut off from the client alone. | `requireOnlyDelays`, and a wait for service while the fault lasts. |
| A watch goes on under its id, with no second `created`, nothing missed or repeated, and no early progress notice. | The busy bare stream, and `watchesAreExact`. |
| A quiet watch survives compaction. | The quiet bare stream. |
| Key leases stay renewed. | The bare keep-alive stream, and `keyLeasesLast`. |
| The proxy learns of the other nodes. | Most stories tell it only of the node that fails. |
| Killing a proxy loses nothing, and package client can use two. | `TestKillingOrStoppingAProxyLosesNothing` |
| TLS works on both sides, and tokens pass through. | `TestRoutesWithTLSAndUsersRideOutAPausedLeader` |
| A node that lacks the extensions is still left. | `TestRoutesRideOutARollingUpgradeAndDowngrade` |
| Fragments, `RangeStream`, `Observe`, `Campaign`, the gateway, the member list, health checks, and whose identity a call has. | Only the packages' own tests, without load. |
| A dead machine costs under a second. | Only the benchmark. No story asserts on speed. |

## Three things that would have made the stories blind

- **The stock client mends watches by itself,** so a proxy that ended every stream would pass. Hence the bare streams.
- **A client keeps to one node,** so most faults would miss most clients. Each client is dialled again until it is dealt the victim.
- **A progress notice moves a watch on just as a checkpoint does.** So the quiet stream asks for none, and the story itself compacts: once past
  the quiet watch's start, and again during the fault. The load's usual compaction by the clock would have made the verdict depend on speed.

## Planted mistakes

Each was one line of `internal/failover` in a scratch copy, and ran once: `go test ./test/faults -run 'LossOfTheirNode/(pause_leader|kill_follower)|CutThatOnly'`.

| the mistake | stories that failed, of 3 | what objected |
|---|---|---|
| Each copy of a write has a new id. | 2 | `writesApplyWholeAndOnce`, `refusalsAreTrue` |
| A watch resumes one revision early. | 3 | `watchesAreExact` |
| A watch resumes from the present. | 2 | `watchesAreExact` |
| Checkpoints are ignored. | 3 | The quiet stream was told of a compaction. |
| A resumed watch's `created` is passed on. | 1, and the stock client's watches hung in the other two | The bare streams. |
| Unanswered renewals are not sent again. | 3 | The keep-alive stream stalled. |

## The runs

Every story passed its first run at the small size, with and without the race detector, and so did the upgrade from the last release.
Two then failed on starved cores, which is [a page of its own](152-routes-on-starved-cores.md).

With `-full` all eleven passed, with 1,209,773 confirmed writes and 28 million events. The six that strike a node ran before
the fix for `Campaign` and those of that page, and the other five after them. The only calls that failed were 59 of the stock client, when its one proxy went.

Two of the five had been tried before, at a load of 60 to 140, and were stopped without a verdict after four or five minutes because the machine was shared: the cut, and the story with TLS.
Both had reached their closing steps. In the second most watchers were lagging. These stories compact little, so the load's replays grow longer as they run,
and a machine that has fallen behind does not catch up. Give `-full` a machine that has cores to spare.
