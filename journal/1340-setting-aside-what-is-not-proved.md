# Setting aside what is not proved

Decision: a node that gives up entries for another leader's history first keeps them on its disk, unless the bucket is shown to hold them. It does not try harder to recognise a clone.

## The problem

Three earlier pages ([986](986-a-clones-leader-as-a-peer.md), [988](988-a-clone-and-no-backlog.md), [1080](1080-a-head-that-a-peer-sends.md)) each taught a running node one more way to tell a clone of the store from its home. Two cases were left, and real processes lost confirmed writes in both:

- The clone has dropped the history around the fork. That is just what a node sees at home after a long absence. The nodes deleted a backlog of 360 writes.
- The nodes have restarted, and do not know that their last entries were confirmed. The clone's leader is then just like a successor that did not need those entries. They dropped 20 writes.

A start already set such entries aside, but only by the head that it read first, and only an operator who swapped directories could use them.

## What was built

There are two ways for an entry to leave a disk without proof.

| way | now |
|---|---|
| The log gives way, in `dropAfter` or `restartLog`. | The protocol hands the unflushed end of the log to the next write (`Dropped`). The writer makes the folder first, and asks the bucket afterwards, since it must not wait for it. If the bucket has the entries, the folder is deleted at once. |
| The backlog is trimmed by index, under a head that is `Unproven`. | The node starts over, in the same process, and the start moves the backlog as it always has. |

A node that refuses a head, as it does when it comes home, saves each folder that goes on from that head as a partial log. `cairn recover` needed no change to use those.

Reading the start's rule again showed a third hole. It passed over a log that the disk's mark had passed. But the mark is written when a head is taken, and the log gives way only when the restore ends, which can be minutes later.
It now goes by the mark only within one epoch.

## Options

| option | why not |
|---|---|
| Move the backlog's files while the node runs | Spills, copies from peers and readers all race with that, and the log's end would land in another folder. Starting over costs a node that has been away for hours nothing that matters. |
| Start over for the log too | A deposed leader drops entries in ordinary failovers, and its watchers would be cut off. |
| Use `remains/` | Its pieces are no data directory, so every way back would take a recovery and a jump of the revision. A folder allows both ways. |
| Prove at every deletion of a backlog's file | Followers cut their chunks elsewhere than the leader, so each head of a drain would cost every node a download. |
| Refuse an unproved head if a linearizable read in the node's own epoch succeeds after it | It is sound, since a successor commits nothing before it has dismissed its predecessor, and it is about fifteen lines. It would end the wrong read of the first case, while the old leader still has its quorum, and not that of the second. It was left because it is a fourth detector, each of which has so far left a case beside it. It is the next thing to try. |

## Costs

- A follower that drops entries of another leader syncs about twenty times before its next append. A leader that drops only its own sets nothing aside, since it knows that it never confirmed them. That is the common case.
- Folders are never deleted, unless proved at once. One for a log is made only while the disk has 256 MiB to spare. Otherwise the entries go under `logs/` in the bucket, with a warning.
  A backlog is moved, so it takes no more room than it had, but that room is lacking in the next outage until the operator deletes it, as the warning says.
- No format or message changes, and no rule of the protocol.

## What remains

While a node follows the clone, its linearizable reads lack the writes: known issue 17. Entries that the clone shares with the node are not set aside, even if the home lacks them. They are in the clone.
