# 1210: CI in turns

**The problem.** A whole run failed on one test of 12,206: Kubernetes' `RunTestWatchFromNonZero`, through the proxy, got an error in place of its event. The report was cut off before the error's text.

## The cause

The test opens a watch while it makes a write, so the first guess was a race in the watch hub or the proxy: an event without its previous version, or a stream that ends with the wrong code. That was wrong.
Some 40,000 such watches and 500 new clusters gave no such error, with single processes stopped for up to 9 s, all stopped together for up to 5 s, or 60 spinning processes on their core.

The answer was in the nodes' logs, which a failed test keeps in the temporary directory. **Look there first.** The nodes had been stalled for up to 2.3 s at a time, a proxy had taken 5 s to start, and the cluster went through
two takeovers, with no leader for 11 s. Kubernetes' watches require a leader, and such a watch is documented to end after 3 s without one. The error's text is lost, so that last step is inferred. The test is unchanged.

The three Kubernetes suites had four reserved cores between them. Each starts seven clusters at a time, so those cores had up to 21 clusters, while the simulation and the other tests kept the other 28 busy.
A reserved core is protected only from this machine's own scheduler. A host that withholds half of what a machine asks for takes it from all of its cores alike.

## The change

| turn | what runs | its share of the cores |
|---|---|---|
| 1 | The builds, the simulation, lint, the release, and the tests that only compute | all |
| 2 | The Kubernetes suites, and the race detector's hungriest tests | booked to 0.3 |
| 3 | All other tests | booked to 0.6 |

No core is reserved any more. Nothing runs behind the tests that go by the clock, so the machine asks its host for little more than half of its cores while they run.

The meter that admits jobs counts a withheld core three times. If the host caps the machine at 11 cores, the old meter settled where 43% of the runnable time was withheld, and the new one settles at 20%.
If the host withholds a fixed share however little is asked, that rule would leave only the floor of a quarter, and the run would take over 90 minutes. So it holds for the first 40 minutes only. Both figures are arithmetic, and not measured.

## Looking for the next

A script stopped all of a test's processes together for about 100 ms, and let them run for about 90 ms, by turns. It finds tests that count on the machine's speed.

| test | cause | what was done |
|---|---|---|
| `TestListsThatWaitTheirTurnStayWithinTheProxysLimit` | It weighed the heap for four seconds at most, while the node, which is in the same process, was still sending 100 MB. It failed 8 runs of 9, and came within 4 MiB of its limit when it was not stopped. | It waits until the node has sent them. The limit and the four seconds are the same. It passed 12 runs of 12, with 2 to 9 MiB. |
| `TestOneCommandNamesTheCulpritOfEachIncident` | `cairn top` shows a prefix in place of its parent only if it has nine tenths of the load. One writer had to make 30 writes a second for that, so a write of over 28 ms failed the test. | Twelve writers make the same 100 writes a second, and keep their share however slow each write is. |
| `TestAPausedClientWhoseWindowIsFullGetsNoListAtItsAddressRefused` | It takes 90 of its 120 seconds, and 99 under the race detector, nearly all of it waiting. | With the detector it runs in the second turn. |

Two limits remain, and only the turns guard against them.

- A node without voters, as every new cluster's first is, may write the head only after a read of the bucket that began since its last stall of 130 ms. Stopped for that long five times in two seconds, one never became the leader in two minutes.
  That is the fence against a paused leader, working as designed. It is the likely cause of the clusters that never became ready in [the third run](1170-ci-within-its-cores.md#the-third) before these.
- A story of test/recovery has two minutes in all, and several take 60 to 75 s. With half of their time taken away, on a crowded machine, two of them ran out.

## The first run in turns

It passed: 12,242 tests in 1,766 s. The turns ended after 563, 766 and 1,766 s. The host withheld 1% or less in the two readings that were taken, so the run says nothing of a starved machine.
Kubernetes' storage suites took 170 s, where they had taken 350 to 390 s in the run that failed. The costs were left as they were, so that the next run is packed as this one was.

The README's command passed in 211 s on four cores that other programs also used, with its builds cached. It took 662 core-seconds, so four quiet cores would need at least 166 s.

## Two races in quick tests

The second whole run in turns, on b1e5978b, took 1,860 s and failed one test. We then ran the 3,261 quickest unit tests 18 times each, 48 at once, and 352 slower ones at least five times. That found one more.

| test | cause | failures under contention, before | after |
|---|---|---|---|
| `TestTheKernelIsToldToGiveUpOnAClientThatAcknowledgesNothing` | It read a descriptor that the loop closes when it adopts the socket. | 214 of 3,200 | 0 of 3,200 |
| `TestACheckWhoseCallerRunsOutOfTimeAfterTheListingSaysTheSame` | Its fake bucket woke with the caller's context, just before the request's own had ended. | 133 of 1,920 | 0 of 1,920 |

Both faults were the tests' own, and their assertions are unchanged. A round of the quick tests takes 30 s, so repeating them finds such races far more cheaply than whole runs do.
