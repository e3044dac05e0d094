Decision: the permit lasts 130 ms, and a leader that keeps stalling for longer hands over while it still has a third of its lease. 2027-01-05. Stands.

# A leader that keeps stalling

After a stall as long as [its permit](102-the-permits-length.md), a leader puts nothing until its followers have answered a probe. If it stalls again
before they can, it starts over. So it never sent a put, and with no put in doubt nothing looked wrong until the lease had lapsed. Writes then stopped while
a follower proved that it could reach the bucket, and the log said that the leader could not.

On one machine this is hard to see, since followers answer within a millisecond and one answer in five seconds is enough. Most of our attempts showed nothing.
It happens every time if the followers are paused while the leader runs, which stands for a round trip that is longer than its turn.

| option | why not, or why |
|---|---|
| Let a renewal through after any stall, since the put is conditional | It is safe for the data, but a deposed leader would write to the bucket, which we promise it does not. |
| Accept an answer to a probe from before the last stall | It says nothing of that stall, so it is the same thing. |
| **Make the permit as long as the least leader timeout allows** | That is 130 ms, with a heartbeat of 50 ms and a tenth for clocks. A CPU limit stops a process for up to 100 ms, which was just the wrong figure. |
| **Count a renewal that is overdue as trouble, whether or not a put was sent** | It covers longer stalls, with the handover that already exists. |

The log blames stalls if they took over half of the time since the last put.

## Measured

Three real processes and 200 writes a second, for 40 s in which the leader runs for 10 ms after each stall. One run each, on a busy machine. The figure is the longest gap between confirmed writes.

| stalls | 1753ed3 | before | now |
|---|---|---|---|
| 100 ms | 0.29 s; it stays | 2.7 s; it hands over, and blames the bucket | 0.37 s; it stays |
| 160 ms | 0.51 s; it stays | 2.9 s; it hands over, and blames the bucket | 0.41 s; it hands over, and blames the stalls |

We did not see the 10 s that were reported. Two stories in `test/sim/liveness_test.go` failed before. The story of journal 102 now pauses for 140 ms,
since its 110 ms no longer count as a stall, and its planted mistake went uncaught. The story of a winner that has sealed its epoch
went blind too, because the mistaken leader now handed over in time. Its successor is now cut from the bucket.

## Not mended

If every node stalls so, for over 130 ms at a time, there is no better one to hand over to, and the lease lapses. We have not measured that.
