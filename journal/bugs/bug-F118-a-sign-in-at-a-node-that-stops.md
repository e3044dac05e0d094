# F118: A clean stop of a node failed sign-ins through the proxy

**Found by** a tester of the clients, with real processes.

**How it showed.** In a rolling restart, about a third of the sign-ins that were under way failed with `Canceled`. None did after `kill -9`. That breaks promise 55.

**Cause.** The wait for a turn at bcrypt ends when the node stops, and its error went out as it was. A proxy takes that code as final.

**Fix.** It is an `Unavailable` in Cairn's words.

**Test.** `TestASignInAtANodeThatStopsIsToldToTryAgain` in internal/server/etcdapi failed before. In the tester's case all 216 sign-ins then passed.

**Cost.** None.

**Attacked** at b89f418 with 24 clean stops in turn, under about 37,000 sign-ins at the nodes themselves. All that failed had errors of the connection. Forty stock clients with a password, at two or three endpoints, were made to resume their watches just before each stop, and kept them.
The finder's case passed all 216 sign-ins. Nothing was found. The test failed 5 of 5 runs without the fix, and passed 60 of 60 with it under the race detector.
