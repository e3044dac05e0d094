# Three more models

2027-01-10. Three changes to the protocol had stories and planted mistakes, but no model. Each model was written from the code, by someone who had not written that code.

| model | states | time on one core | wrong variants, all caught |
|---|---|---|---|
| [the key leases' clock](../test/model/leaseclock/leaseclock_test.go) | 353,718 | 2 s | 11 |
| [petitions](../test/model/petition/petition_test.go) | 978,373 | 1 s | 7 |
| [an index beyond a gap](../test/model/putback/gap_test.go) | 1,022,932 | 5 s | 6 |

The rules as modelled passed. But the third model assumes that the look is made, and checking that assumption found a bug: see the last section.

## The key leases' clock

No lease ends before its promise, or while its renewal waits at a follower. The clock never runs ahead of real time. It gains a stall, even past one lost Ack, and no cut.
A renewal allows for no time that the clock cannot gain. Among the variants are the released clock, which never catches up, and the code before each of the three later fixes.

**Left out.** One voter stands for the quorum, so two that return for different reasons are not modelled. Nor are failovers and idle leases, which the older model of key leases has, or clocks that drift.
A waiting renewal arrives with its follower's Ack, so the short wait before the time is added is not shown to be needed. `AwaitsTakeover` never times out. A silence lasts seven ticks at most.

**A wrong first version** let a seal come and go with each tick, and then lost a held lease. A seal lasts until the epoch ends, so the model was corrected.

## Petitions

The leader gives way only to a node that can take over, no run goes round, and a leader that hears half of the nodes at most does not outlast a larger side that is a quorum.
It tries every cut of three to five nodes, also those in which hearing is not transitive, and every parting of six into three sides. There are two to five voters, and one follower may have restarted or be too small.
The released rule, which only counted petitions, fails with three nodes and a restarted voter. [946](946-giving-way-only-to-a-successor.md) held that a model could show nothing here, but the variants repeat two of the endless rounds that its seeds found.

**Left out.** Time: the model assumes that the named successor wins within its 3 s, and that a leader drops half of the voters before they stop waiting. Also links that work one way, relays, deaths during the cut,
a record with an outdated side, a change of voters that is in doubt, a quorum other than a majority, and the line of succession.

## An index beyond a gap

In any seven steps of flushes, takeovers, deletions, rollbacks and recoveries, a node halts only if the head was put back and not recovered since. It does halt if the index of the lost tip is left.
The released look, only at the tip, is caught.

**Left out.** Whether a node looks at all, the chunks, the records, and a cluster that goes on from a head that was put back. The test for a jump is modelled, but neither property needs it.
Two cases are exempt, because the rules do not cover them:

- A head that is put back to before a recovery, since the later indexes are behind a jump.
- A node that was away while a recovery took a head that had been put back for sound. An abandoned index can then have the recovery's epoch or a later one, and halt that node. A node that knows the recovered head is safe, unless the recovery's clock was behind.

## The bug: a start makes no such look

`CheckedHead`, which a starting node and `cairn recover` go by, looked only for an index that goes on from the tip. So this began a second history in the simulation:

1. Both followers are killed, and the leader goes on alone until the retention has deleted what followed their head.
2. The leader loses its disk. Their head is put back, and the records that tell of a later one are gone.
3. All three start, open the next epoch and flush, though a later index is in the bucket.

The fix has two stories, in test/sim/gapstart_test.go, and makes `CheckedHead` look among the indexes that it has listed already. Both stories fail without that and pass with it.
