# When to leave a slow node (X6 is still open)

**How it showed.** A node whose path fell to 10 KB/s was kept for as long as any bytes came, and bystanders lost their key leases (X8). And 6,000 clients of package `client`,
on nodes that were short of CPU, collapsed after one death of the leader and stayed so, where stock clients recovered (X6).

**Cause.** The pool judged each node alone. So it could neither tell that a slow node had a good alternative, nor that a late one had none. In a collapse each
departure cost the nodes a connection, a watch and a repeat. Every waiting client also probed once a second, and sent each write again after two.

**Fix for X8.** A probe may wait 10 s behind a large message. The node is then left if another answers a probe promptly. That time doubles when one node after another is left so.

**What was done for X6.** A node is left only for one that has just answered promptly, or after ten seconds more. The first report of a death is exempt, so an ordinary failover
is as quick as it was. Slow probes and departures stretch every wait, that of `quiet` too, and the time between probes. A write's first copy gets twice the time that the last write
took, up to 8 s. A connection has 10 s to open, and one that is open is not dialed afresh.

**Why X6 is still open.** On a busy machine, three nodes shared one core with four busy loops, under 6,000 clients and 1,500 writes a second. Each row is the last 8 s of a run, 40 s after the leader came back.

| client | writes a second | new connections a second |
|---|---|---|
| stock | 1,500, as from the first second | 0 |
| package, before | 388 | 2,299 |
| with `reported` and `left_behind` as they were | 0 | 2,083 |
| with those held back too, five runs | 1,510, 1,500, 484, 1,524 and 1,253 | 0, 0, 83, 0 and 70 |

So it now recovers more often than not, but after 15 to 40 s. It also still falters under a load that the stock client carries, before any death. We infer that heartbeats, and a view for
every client at each change, cost the nodes too much, and that the first wave of departures is still too dear. Next to try: leave a node without closing its connection, and encode a view once.

**Tests.** `TestANodeThatOnlyTricklesIsLeftWhileAnotherAnswers`, and the last three of `internal/failover/liveness_test.go`. The original reproduction of X8 passes. That of X6 passes on a machine with
CPU to spare, as it did before. `go test ./test/e2e -run TestACrowdOfClients -known` starves the nodes, and shows what is left.

**Cost.** Where no other node answers within 250 ms, as with one endpoint or over a long path, a silent connection is kept ten seconds longer. So is a node that is reported, within a minute of another's loss.
A write that follows a slow one can wait 8 s on a node that sits on it. A large message that needs over 10 s is begun again, at most once for each doubling.

**Attacked.** A key lease of under about 20 s did not outlast the wait for a node that trickles. A renewal is safe to repeat, so its stream now moves by itself, and the connection
stays: once a probe is overdue behind a large message, a renewal is unanswered, and another node answers promptly. That takes about 3.5 s, as leaving a deaf node does.
The test is `TestARenewalDoesNotWaitBehindALargeMessageWhileAnotherNodeAnswers`.
The original reproduction, with its key lease cut to 6 s, lost that lease before the change, and passed twice after it. Where no other node answers within 250 ms, nothing moves.

The rule for the minute after a loss held. With a `--leader-timeout` of 300 ms, seven leaders in a row were paused, about 7 s apart, under six callers of a proxy. The longest call took 0.43 to 0.73 s each time.

**X6, tried again.** To see the most that leaving nodes more cheaply could gain, the marked test was run once with a pool that never probes, and leaves a node only when its connection breaks. It carried the load before the death,
11,923 writes in 8 s where the unchanged pool made 194, and yet it did not recover: 59 to 2,258 in each later window, where 12,000 are due. The unchanged pool made 266 to 13,458. The machine was overloaded by other work,
and there was no run with stock clients, so this shows little. It suggests that departures are not the whole cause, and that repeats and new connections should be looked at next. Nothing was changed.

**X6, a third time.** The death itself no longer shows: in all eight runs with the package, the first two windows after it had over 10,000 of the 12,000 writes that are due. What fails is a later window, about every 24 s. That is a garbage collection.
Each node has a seventh of a core. With stock clients it has time to spare, and collects 130 MB in 0.2 to 0.9 s. With the package it has none, and 200 MB take 2 to 2.8 s, much of it in assists. That is longer than a write's first copy is given.

| client | runs that passed | the worst window of each |
|---|---|---|
| stock | 1 of 1 | 11,832 |
| the package, which did not yet [spread](../671-clients-spread-and-keep-to-their-zone.md), or with that turned off | 2 of 2 | 11,637 and 10,315 |
| the package as it is | 0 of 5 | 6,953, 3,165, 8,241, 70 and 3,099 |
| with watches that follow six times as slowly; not kept | 0 of 1 | 5,247 |

So spreading seems to cost these nodes their last margin, perhaps because three of them batch less than two on the one core. The machine was busy, and the runs are few. The test is unchanged, and still marked.
Next to try: serve `Follow` without a goroutine for each client, since stacks and streams are what the package adds to the heap.

**X6, a fourth time.** [761](../761-a-crowd-on-starved-nodes.md) takes the mechanisms away one by one, and corrects this.
