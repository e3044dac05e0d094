Three more faults that the wider simulation found are mended in the protocol. 2027-01-05, stands.

# What else the wider simulation found

[Page 130](130-limits-in-the-simulation.md) says what was added, and [131](131-key-leases-under-a-full-backlog.md) has the first find. Each of these came
up once or twice in 10,000 seeds. None gave a wrong answer. Each has a story, and is in `mistakes_test.go`.

**Full disks, and a leader without the bucket.** Nothing is flushed, so the logs fill every disk. The leader would hand over only to a node fit to vote,
and a node that syncs nothing is not. The cluster stood still although the followers could reach the bucket. A leader needs no disk to flush, so one
that cannot reach the bucket now also hands over to a node that has the log in memory.

**A leader that woke after releasing its lease put the head again.** After a stall, a leader without voters took its unexpired lease as proof that it had no
successor. That is false once it has sent a released head, which anyone may take at once. The put was conditional and would have failed, but
promise 4 says that it is not sent. The shortcut was new, and came with the permit of 100 ms.

**A voter that was cut off deposed a healthy leader.** Of two voters, the one that hears nothing waits for the leader to drop it, before it takes over.
It waited a fixed time from when it lost the leader. That moment came 250 ms sooner with the shorter leader timeout, while the leader still took twice `Silence` to drop it.
With a leader timeout of 5 s the follower was always too early: 8 s against 10. The wait is now worked out from the same settings as the leader's, and by default is again
3.5 s from the last sign of life.

## One requirement that does not hold

The last trial of a seed requires a leader to outlast whatever befalls one follower. With two voters and a leader whose timeout is *longer* than the follower's, it
does not: the follower cannot know how long to wait (2 of the first 4,000 seeds with differing timeouts allowed). The leader could send its timeout, at the price of a
new field in the messages. We did not add one: it costs a takeover, and only where two voters are set differently. For that pair alone, the trial draws from the faults
that leave the follower no way to lead. The protocol's guide states the assumption.
