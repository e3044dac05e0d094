# known-N48: tests that failed by chance on a starved machine

**Found by** runs of all the tests beside other work.

| test | cause | what was done |
|---|---|---|
| `TestTheSurvivorsLogIsKept` | A leader rightly flushes a write whose quorum is late, and the test expected no flush. | It writes until twelve of its values are beyond the bucket, and expects the bucket's real tip. |
| `TestARunningPeerTakesUpANewCertificateKeyAndCA` | The test's single dial made both ends dial back, and the dialler's own stream could replace it before the welcome. | The dialler's transport is held meanwhile. With 200 ms added before the welcome, the test fails without that and passes with it. |
| `TestAPIServerRidesThroughLeaderKillsWithoutListingAgain` | Kubernetes drops a watcher that lacks processor time. | CI runs it alone. |
| The full disks, the small spare, the quota, and garbage on every port | At a load of 170 on 32 cores, too few writes were confirmed to fill anything in two minutes. | Nothing. No answer was wrong, and their limits stay. |

A second reader found the second change as strict. The first could have passed with nothing left to keep, so it also checks that after the kills.
