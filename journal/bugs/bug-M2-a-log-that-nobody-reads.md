# M2: A standard error that nobody reads freezes a node, and a closed one kills it

**It showed** at a failover, when every node logs. A follower whose pipe was full stuck in "lost the leader", so nobody took over, and it still said that it was ready. With the pipe closed it died of SIGPIPE.

**Causes.** Steps wrote straight to standard error. The health checks read a view that only a step refreshes, and never looked at its age.

**Fix.** Lines go through a bounded queue, which says how many it dropped, and is given 5 s to empty at exit. A line that is alone is awaited for 10 ms, so that as a rule a crash loses none.
`serve` and `proxy` ignore SIGPIPE. Apart from that, `/livez`, `/readyz` and `/serving` fail once the view is 5 s old, whatever has stopped the steps.
So do `/health` and gRPC's health service on the client port, and clients that follow the node are told that it is not ready.

**Tests.** `TestALogThatIsNotReadHoldsNobodyUpAndThenSaysWhatItDropped` in `cmd/cairn`, `TestANodeDependsOnNobodyReadingItsLog` in `test/e2e`, and
`TestEveryHealthCheckFailsWhileNoStepEnds` in `internal/node`. The three original reproductions pass.

**Cost.** Lines can be lost: those beyond 4,096 or 4 MiB while the reader stalls, and those that wait at a crash. A liveness probe now restarts a node that is stuck.

**Attacked.** Two parts of the finding were left, and are now fixed. A call in a stuck node ends 5 s after its deadline, a write with an unknown outcome (`TestACallEndsAfterItsDeadlineThoughNoStepDoes`).
The one call whose own goroutine runs the stuck step cannot. Streams that require a leader end, which `TestEveryHealthCheckFailsWhileNoStepEnds` now checks.
By reading: every exit of `serve` and `proxy` with an error flushes the queue, and a panic's own text does not go through it. Restores and large entries are worked on beside the steps,
and the manifest for Kubernetes restarts a node only after three failed probes, 10 s apart.
