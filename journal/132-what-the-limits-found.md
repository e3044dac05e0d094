Three more faults that the wider simulation found are mended in the protocol, and a fourth on [page 161](161-a-place-in-line.md). 2027-01-05, stands.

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
With a leader timeout of 5 s the follower was always too early: 8 s against 10. The wait is again 3.5 s from the last sign of life.

Our first fix had the follower allow for its own leader timeout, and assume that the leader's was no longer. Two of the first 4,000 seeds with differing timeouts
broke that assumption. We took the requirement to be wrong, and excused that pair of nodes from it. Seed 100684 then showed the same with three voters of five replicas, where it is
worse: the one node that was cut off took over, and the two others had no leader until the cut ended. So the excuse is gone, and the system is mended. Where one seal is enough,
a leader drops a silent voter after a second whatever its timeout. No flag comes into it, so the follower knows how long to wait. Sending the leader's timeout to its
followers would also have worked, at the price of a new field in the messages.

That fix had a slip of its own, which seed 322772 found. The follower counted its whole timeout as silence already served, although a broken stream ends that wait early.

The price of all this is that, with two voters and a long leader timeout, a follower that stalls for a second loses its vote until it is back. Writes were going through the bucket by then anyway.

## Mended later

**A write can be passed over for a minute while the backlog stays full.** The leader hands a write back to its sender once it has waited 750 ms, and when it comes again it joins the
end of the leader's line. So under lasting overload each round is a matter of luck. It is a delay and no wrong answer, but the simulation requires every node to serve, and that seed fails:
`go test ./test/sim -run TestSeeds -seed 438470` at 7879afd. To mend it the leader must know how old a returning write is, by remembering its id or by being told. [Page 161](161-a-place-in-line.md) has the first.

## Seeds run after these changes

| commit | seeds | failed |
|---|---|---|
| 7879afd | 1 to 40,000 | none |
| 7879afd | 400,001 to 440,000 | 438470, above |
| 2003c22 | 500,001 to 550,000 | none |
