# known-N17: Every node exited with 0 while it had the only good copy

**Found by** reading, and shown by an independent test of outages: one bad bit in 40 MB, a link of 4 MB a second, and a clean stop of all nodes.

**Cause.** The last node read the bucket for 3 s, and took "partly read" for sound.

**Fix.** It still reads for 3 s while it can repair. It then leaves the cluster, and reads all of the newest snapshot and the chunks after it. If it finds damage it saves its last copy, and exits with an error.

**Weighed.** To save the last copy whenever 3 s are too short: every full stop of a large cluster would fail, and leave twice its data on each disk. To read everything before leaving: a supervisor's kill would make a crash of the stop.

**Cost.** A stop of the last nodes takes as long as a download of the data, and each of them pays for one.

**Left.** A node that is killed saves nothing, and rot can take a day to find while the cluster runs. Both need a snapshot on the local disk, or far more reading. `TestNodesThatAreKilledBeforeTheyNoticeDamageComeBackWithTheirKeys` is marked.

Two ways to such a snapshot were weighed, and neither was built. A last copy that is written now and then lacks every later write, since the log is trimmed as the bucket takes it. To keep the newest snapshot and the chunks after it on each voter's disk would work.
But every follower would download all that the leader uploads, and a disk that is large enough today could be too small.

**Test.** `TestTheLastNodeExitsCleanlyOnlyOnceItHasReadAllOfASlowBucket` in test/faults.
