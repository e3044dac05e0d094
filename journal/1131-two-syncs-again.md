# Why a write still waits for two syncs

Decision: the log's format and its order of writes stay. Each is now one synced write, where it was a write and a sync. 2027-01-10. Stands.

## The problem

A write waits for the append in flight, for its batch, and for [the witness](610-why-two-syncs-stay.md). That is about three syncs, and nearly half of the fleet's median. The goal was one sync, with no loss of protection.

## The most that could be gained

We left the witness out, which is unsafe. The machine and the command are [1130's](1130-one-loop.md), and the log had its own thread.

| three runs each | p50, ms | p99 | cores |
|---|---|---|---|
| batch and witness | 3.00, 3.13, 3.28 | 7.4, 8.6, 8.8 | 3.15 to 3.33 |
| no witness | 2.40, 2.49, 2.63 | 6.0, 6.5, 7.7 | 3.19 to 3.38 |

So a fifth of the median is at stake, and about as much of the p99. Even that would not halve either.

## The options

None was built. Before and after an acknowledgement that follows one round of writes, the disk differs only in that round's blocks. A power loss may spoil all of them, and so may damage.
A reader must take that state for one or the other, however many copies the round has.

| option | syncs to wait for | why not |
|---|---|---|
| The batch goes to two files at once, and two spoilt copies count as a tear | 1.5 | It mends one rotten or dropped copy, where today that is only noticed. But the loss of both goes unnoticed, and today the loss of a batch and its witness does not. |
| The same, and they count as damage | 1.5 | These are [twins](540-one-sync-for-a-small-batch.md): one power loss can empty every log. |
| A witness is written beside its batch, and a log that has only the witness vouches unless a voter is empty | 1.5 | It changes the takeover, misses damage on two disks, and does nothing for a single node. |
| Commit on three copies without witnesses, or on two with | 1.5, on the slowest of three | It doubles the acknowledgements, and misses a lost machine with damage on both others. |
| The next batch is written beside the witness | 2.5 | It is sound with a third block of witnesses, and needs two writes in flight in the protocol. It could gain 0.2 ms, if the disk took twice the operations at the same speed. Three logs already double each other's time on it. |

The last is worth trying on a disk for each node.

## What changed

A batch or a witness is one `RWF_DSYNC` write. A disk that has forced unit access can then do without a flush; ours has none, so that is not measured.
On a loop device the old and the new log made one flush for every two writes alike, which shows that the flag takes effect.
