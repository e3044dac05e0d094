# known-N17: Every node exited with 0 while it had the only good copy

**Found by** reading, and shown by an independent test of outages: one bad bit in 40 MB, a link of 4 MB a second, and a clean stop of all nodes.

**Cause.** The last node read the bucket for 3 s, and took "partly read" for sound.

**Fix.** It still reads for 3 s while it can repair. It then leaves the cluster, and reads all of the newest snapshot and the chunks after it. If it finds damage it saves its last copy, and exits with an error.

**Weighed.** To save the last copy whenever 3 s are too short: every full stop of a large cluster would fail, and leave twice its data on each disk. To read everything before leaving: a supervisor's kill would make a crash of the stop.

**Cost.** A stop of the last nodes takes as long as a download of the data, and each of them pays for one.

**Left.** A node that is killed saves nothing, and rot can take a day to find while the cluster runs. Both need a snapshot on the local disk, or far more reading. `TestNodesThatAreKilledBeforeTheyNoticeDamageComeBackWithTheirKeys` is marked.

Two ways to such a snapshot were weighed, and neither was built. A last copy that is written now and then lacks every later write, since the log is trimmed as the bucket takes it. To keep the newest snapshot and the chunks after it on each voter's disk would work.
But every follower would download all that the leader uploads, and a disk that is large enough today could be too small.

**Tried: keep only the keys.** The cache has the values already, and a restore reads only the end of each object. So a node kept those ends and the indexes in files, and a read that met damage used them.
The node then restored, led, and took a snapshot. Each case killed three real nodes, deleted every chunk, index and snapshot, and started the nodes again.

| | the leader keeps each chunk as it puts it, and downloads the rest each second | it keeps indexes as it puts them too, and followers download as well |
|---|---|---|
| just after a flush, as in the marked test | failed: the newest index was not kept yet | passed twice |
| after a small write; under load, with large values or small | passed | passed twice |
| the leader is killed first | failed in the same way | passed twice |
| the leader's disk is lost too | failed | failed twice |

The files took about 1% of the chunks' size with values of 8 KB, and all of it with values of 40 bytes.
The second attempt thus works if the leader's disk survives, but it is not fit to keep. Every upload waits for a sync of the leader's disk, so a disk that hangs would stop the flushes.
And nothing deletes the files, when the log needs the room or a key is retired. To cover a lost disk too, a follower would have to hold its log until it had those files.

**Tried again: nothing waits for the files.** It took about 450 lines.
The leader queues what a restore reads of each object before it puts that, and one goroutine writes the queue to `fallback/`, without a sync. A new leader downloads what it lacks, and followers download nothing.
The files are the bucket's own sections, so they are encrypted and bound to their names. They take at most an eighth of the disk, and go with the next snapshot, with a change of key, or before the backlog needs the room.
Only a restore that has no other way reads one, after it has reported the damage.

| three real nodes are killed, and every object is deleted | |
|---|---|
| just after a flush: the marked test, unchanged | passed three times |
| after a small write; under load, with large values or small; the leader is killed first | each passed twice |
| with encryption; with rot in place of the deletion, which `cairn verify` still named | each passed twice |
| the leader's disk is lost too | failed, in its one run |

All but the first row wait with the kill until the leader's disk has the files, so they claim less than those of the earlier table. One run did have to wait, through 24 looks for the cluster's first index. Why was not found out.
The stories of damage in test/faults passed. So did test/recovery, before one last change.

It was not kept, for these reasons.

- It is not shown that no commit waits for it. Its files do not go through package `writeback`, so the kernel may write them all at once, ahead of the log's sync. With small values they are as large as the chunks. No latency was measured.
- A restore that has no other way waits up to 3 s for a disk that hangs, and that may be a winner's.
- Giving way to the backlog, the deletion of what an old key sealed, and foreign files were checked only by tests of the package. No test has a stale file after a recovery or a rollback.

Even when finished it would only narrow the bug. If no upload waits for the disk, a head can name an object whose file is not there yet.
Also left would be a leader's lost disk, a new leader that is still downloading, a power cut, a change of key, a disk with little room, and a single node whose bucket is on its own disk.

**Test.** `TestTheLastNodeExitsCleanlyOnlyOnceItHasReadAllOfASlowBucket` in test/faults.

**The rest, fixed.** Each node now keeps a checkpoint of its keys, and its log waits for that: [920](../920-a-checkpoint-on-each-disk.md). It copies no object, so no upload waits and a follower needs no download.
The marked test passes unchanged. `TestKilledNodesMendABucketThatHasLostEveryObject` has the cases of the tables above, the leader's lost disk among them, and the simulation has power cuts.
