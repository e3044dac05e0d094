# Putting the quicker parts together

The store, the calls, the log, the hub and the proxy were each made quicker side by side. This is what failed when all of `.ci/run` first met the sum (73df7dba),
on a machine whose load average was between 100 and 360, and two older failures.

| what failed | cause | what became of it |
|---|---|---|
| `TestClosingAStreamFreesAllThatItHeld` | The joining watchers' shared budget was too small. | The hub was mended. |
| `TestWritesGoOnThroughFiveHoursWithoutTheBucket` | The paced drain was too slow for small chunks. | The pace has a floor in bytes. |
| Five planted mistakes were not caught. | Mostly, the simulation's check of memory did not follow the paged log. | The check was mended. |
| The test of X10 | The emulator listens before it makes its directory, and the harness waited only for the port. | The harness waits for an answer. |
| `TestTheSurvivorsLogIsKept`, under the race detector | The bucket reached revision 3, where the test expects 2. By reading, a 1 MB write waited over 250 ms for its quorum, so the leader flushed it, as it should. | Nothing. It can recur on a starved machine. |
| `TestTheHeadOfARecoveryOfVotersIsRefused…` | A script that had nothing to do with the test killed one of its nodes, by a pid that had been reused. | No finding. |
| `TestAPIServerRidesThroughLeaderKills…`, in an earlier run | Seven of eight watches ended. One went on, so the API server had kept its place in the store, and dropped clients that were short of CPU. | The test now shows the API server's reason. |
| `TestEtcdctlWorks`, once, at 2abf5f77 | By reading: a follower listed only the voters that had introduced themselves. | It lists them from their records, and `MemberList` waits up to 2 s for one that it lacks. |
| A read of an old revision hung in an outage, once, at 2abf5f77 | A record could leave memory before the index had it. That this caused the hang is not proved. | Records stay until they are indexed. |

Two faults that no test of CI's saw were found by others than their authors: [the single sync lost writes](610-why-two-syncs-stay.md), and fresh seeds crashed a node that looked up keys before it had a state.

## Not explained

In one run of 200 s at 82,000 heartbeats a second, on that busy machine, writes stopped for 5 s. Its logs were not kept.

## CI's time

The comparisons with etcd send one request at a time, and were the longest part of the suites that run alone. They now run beside the other tests, which made room for the release and the stores.

## A throttled winner that never finished

A later run of CI failed `TestALeaderIsReplacedWhileTheBucketAllowsThreeReadsASecond`: the winner did not serve for 12 s, and then gave way. One of 16 repeats had a gap of 5.3 s, and the rest under 0.6.
A winner that cannot go by its notice must read the head and the records in one check. Each read that succeeded reset the pause, so checks came every 50 ms, with copies, and took each allowed read as it became free. Two were never free at once.
A check that gets only one of its reads now waits 0.2, 0.8 and then 1 s, and the next has no copies. Only the timing changes. `TestAThrottledWinnerLeavesRoomForTwoReadsAtOnce` shows it, and its mistake is planted.
Keeping the read that succeeded for the next check would be quicker, but the rule that both are made side by side would have had to be modelled again.
