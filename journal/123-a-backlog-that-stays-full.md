While the backlog stays full, writes queue at the leader, and the log is pinned briefly for a voter that is catching up. 2027-01-05. The queue stands; [191](191-following-while-restoring.md) replaced the pin.

# A backlog that stays full

With 768 MiB of backlog, a full one meant that the bucket was down. With the 64 MiB of a small node it is what heavy writes look like:
the leader takes a few writes each time that a head lands. Two things that had never mattered then did.

## Writes that were passed over

A seed of the simulation found a follower whose write was not answered in a minute, while hundreds of others were. A leader with no room
handed writes back, and they went to the end of their sender's line. We sorted that line by age. The seed passed, and we thought
that was all.

The story that we wrote for it still failed (`go test ./test/sim -run WhileTheBacklogStaysFull`). The leader's own clients took all the room
in the step that made it, before a follower could hear that there was any. So while the backlog is full but moving, followers now go on
sending, and their writes wait in the leader's line. After 750 ms one is handed back and not refused, since a full backlog is documented
to delay writes. The story fails without either change.

The price is that a write which times out in that line has an unknown outcome, where it used to be plainly refused.

## A voter that never caught up

A follower of 512 MiB that had been paused restored ten times in ten seconds. Each time the leader had already trimmed away the tip that
it reached: 32 MiB of recent records are under half a second of such a load.

More recent records only move the rate at which this starts. So when a node that is needed as a voter ends a quick restore and is still
behind, the leader stops trimming for it, for at most three seconds in twelve. What it keeps counts against the backlog, so the writes
wait and memory does not grow. In the simulation the voter is back in about five seconds, at the cost of a gap in the writes of 1.4 s in the
median and 2.6 s at worst. Without the pin it is not back in twenty.

Our first version pinned for every restore. The first is usually the long one, so it spent the pin when that could not help.

A learner gets no pin, and may stay behind for as long as the backlog is full.
