# Catching up from the backlog's files

Decision: a node that is behind in an outage copies another's spilled chunks as they are, and restores from them. 2027-01-10.

## The problem

The spill had its own way of catching up. The leader unpacked up to 32 files for each question, and sent their entries on the stream. The follower applied each, wrote it to its log, and packed it again.
That kept spilled chunks small, which slowed [the drain](1030-only-the-link-limits-the-uploads.md), and a follower never gained if a round trip's writes were more than one answer: [outage-2](bugs/bug-outage-2-catching-up-one-chunk-at-a-time.md).
A guest and the mending of a file had a third way, by a call.

## The options

| option | |
|---|---|
| Restore from the leader's files without keeping them, and join the stream at once | The node would acknowledge entries while its disk lacked earlier ones that no bucket has. |
| Copy the files, and then apply their entries one by one | It keeps both ways, and the limit. |
| **Copy the files, start the log after them, and restore** | Chosen. It is what a restart with a backlog does already, and a restore reads only the summaries. |

One call now serves all three. A file is stored byte for byte, unless it starts before the asker's backlog ends, ends beyond a guest's state, or is under an older key.

## Why it is safe

The files hold committed entries, and the first must follow the asker's own by checksum. They are durable before the log is replaced, so the disk never holds less. A log is replaced only if it does not pass through their end,
and then nothing in it beyond them can commit. A node that has bid takes in no files until its put is settled, since it has chosen its log.

## What it took besides

Copying alone did not end outage-2. By the time that the follower had the last file, the leader had spilled more and dropped it from memory. So while a live follower is behind the spill, the leader keeps up to `--backlog-bytes` of entries, which the spill has just made room for.

An answer first held one window of the peers' stream. With a window smaller than a file, 4 of 1,500 fresh seeds never caught up. It now holds half a backlog, up to 16 MiB.

## What it did not gain

The review hoped for 1,000 lines fewer. About 200 went, and the copying took more than that. The saved logs, the remains and the set-aside folders answer other questions than how to catch up, and stay.

A file that is damaged on every node still stops a follower that needs it: [tally-3](bugs/bug-tally-3-a-bad-backlog-file-stalled-watches.md). It could be lent a state, but would then have a hole, and could not count for a quorum. Those entries are lost to the bucket too, so the cluster needs an operator in any case.

A node that copies files during a restore from the bucket gives up the entries that it had deferred. If the drain overtakes it, it restores a second time. That is the slow restore of tiny chunks, which is a known issue,
made longer: seed 41441 of `TestOutageSeeds` showed it, once in 750. The time that a catching up takes was not measured on real processes.
