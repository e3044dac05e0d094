# Faults on separate machines

On one machine `kill -9` keeps the page cache, and a proxy holds bytes up where a network would lose them. So the
witness ([guarantees.md](466-what-the-fault-tests-found.md#on-other-machines)) was also run against virtual machines that could
really be cut off, lose power and be destroyed: 2 cores for each node, with the emulator (at its defaults) and the
witness on machines of their own. The load was the full one, but with `--value-bytes 2000 --watchers 16` so that the
bucket's disk could hold every revision. All schedules were fixed before their runs.

## Five voters (2ddcf69, six minutes)

First a random draw, one fault at a time for 5 or 6 s: a node cut off (three times), or unable to send (twice); two
against three (three times); a node paused; neighbours' clocks set 2,000 s apart and back (three times); and power
lost by all at once (three times, two of them 7 s apart). Four pauses of the leader were drawn too, but the script
that looked for the leader matched no node, so they did nothing.

Then by plan: the leader paused for 18 s, past its lease, while the clocks jumped an hour apart and stayed so; power
lost by all while their disks were slow; two nodes cut off and then without power; a one-way cut between three and
two; the leader killed; a disk at 20 operations a second; two machines destroyed together, and replaced by empty ones.

1,690,273 operations, 1,159,343 confirmed writes, 3,481 watches and 27,161,707 events. Every promise held.

**But the witness did not finish by itself.** Three of its watchers never caught up, which looks like a broken
promise 3. `ss` showed three connections that were established on the client, silent for 264 to 374 s, and unknown to
the servers' kernels. A machine that loses power behind a partition sends no reset, a bare watch stream never sends
anything either, and gRPC leaves TCP's keepalive at two hours. Once those sockets were closed by hand (`ss -K`), the
watchers resumed and caught up. The mistake was the test's, and its clients now use TCP keepalives ("test/faults: have
the clients probe their connections, so that they notice a power cut"). gRPC's pings would have made the test weaker:
they would close connections to a paused leader, whose queued requests are the point.

It is a lesson for real clients too. **A watcher without keepalives waits for hours on a machine that lost power**,
with Cairn as with etcd.

## Three voters (cb5f630 and that fix, four minutes)

A node cut off, unable to send, and unable to hear; all three cut from each other; the leader paused for 18 s while
the clocks jumped an hour apart; power lost by one, by one silently, by all with slow disks, and by all 5 s after
losing the bucket; the leader killed while a disk was slow; a pause while 3% of packets were lost, 3% repeated and 10%
reordered; a machine destroyed and replaced.

860,665 operations, 591,683 confirmed writes, 1,121 watches and 8,373,064 events. Every promise held, and the longest
gap between writes, 4.7 s, was when all had lost power.

## Five voters again (bfd5216, then 3a5f33f; two minutes each)

With the mended witness, which finished by itself, and one plan for both: two against three; two unable to send; the
leader paused for 18 s while the clocks jumped; power lost by all with slow disks, by two silently, and by all during a
three-way partition; the leader killed and its disk emptied; lossy links. Every promise held, over 386,935 and 333,878 writes.

The longest gaps were 7.4 and 19.6 s. In the second run the partition had left the leader without a quorum, so it had
dropped its voters and gone on through the bucket when the power failed. With no voters to close that epoch, the
restarted nodes had to wait out its 15 s lease, and their logs said so. That is the design, and its price.

## What planning the runs found

Choosing how far the clocks could jump showed that retention went by the leader's wall clock alone, so that a jump
of over two hours would have ended all history at once. That is mended in "node: don't let a clock that jumps ahead end
history early". The runs above kept within that limit.

## What they don't show

The witness can't know when a leader was frozen by someone else, so `deposedLeadersCommitNothing` had nothing to check;
the other ten checks did. The emulator's own machine never lost power.
