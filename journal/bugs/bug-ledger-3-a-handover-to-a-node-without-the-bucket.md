# ledger-3: a leader that stops hands over to a follower that cannot reach the bucket (open)

**Found by** an independent test of the core, on 7e9f140d. One follower's requests to the bucket failed, and the leader got SIGTERM. No write was confirmed for 3.5 to 3.8 s, in 9 of 14 stops. A kill cost under 0.8 s.

**Cause.** The leader names the follower with the longest log, and the other leaves it the field for three seconds.

**Not fixed.** The obvious change, to go by `Ack.ReachesBucket`, does not work: followers try the bucket only while their leader ails, so the field is false for both. The leader would have to ask for those trials before it chooses, which adds a put to every handover, or each follower would have to report its own failures, which changes a message.

**Test.** `TestALeaderThatStopsHandsOverToAFollowerThatReachesTheBucket` is marked.
