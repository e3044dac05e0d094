# A head that a peer sends

Decision: a leader's word for a head counts only if the node can tell that the head's tip is on its own history. 2027-01-10.

## The problem

[986](986-a-clones-leader-as-a-peer.md) screens a peer as it is let in, and [988](988-a-clone-and-no-backlog.md) left a gap that was known from reading. A clone's node can be let in while the clone is behind, and
lead the clone further afterwards. Its head then came unchecked, in an Append, or from the bucket because its holder was a peer. A node that takes a head deletes its backlog up to that head's tip, which lost confirmed writes.
A test that gives the machine such an Append showed it, in three forms: the clone's tip is past the backlog, within it, or has the same epoch number.

## Options

| option | verdict |
|---|---|
| Let a peer in only with a proof that cannot be cloned | There is none. A clone's node has read a copy of the same head, so even its record tells of this cluster's leader. |
| Hold an unknown leader's Appends until the bucket confirms it | Rejected in 986: a follower without the bucket could follow no new leader. |
| Hold back only the head, and only if nothing local proves it | Chosen. Entries need no check, since their checksums chain. |

A head is proved if its tip is the known one, is in the log, is by the same author as the known tip, or if the node's log has matched its holder's through all that is committed.
An ordinary failover meets one of those. A node that meets none lacks entries that only the bucket has, so it must read the bucket anyway, and it reads the head there. It remembers the head that it
held back, so that an older head in the bucket still halts it. That answers 986's second objection.

The check of a head from the bucket had a gap of its own: a tip that lay within the backlog was judged by its epoch alone, and two sides that each restart take the same epoch number. That tip is now looked up in the node's log and backlog.

## What is left

A clone passes if it has dropped or damaged its history around the node's position. The chain of checksums is the only evidence, and an honest bucket that has done the same gives the same answers to every request.
Entries of a clone's leader that contradict committed ones in memory stop the process, as they did before, and it loses nothing.

A node protects only what it knows to be committed. A clone's leader can replace its newest entries, or the log of a node that has just restarted, as any later leader could. Nothing on that node tells such entries from ones that were never confirmed.

## What a tester found

Nineteen runs with a paused node, failovers and outages lost nothing, and met no new stall. There were two finds.

- **A clone's backlog could still replace committed entries,** by [the copying of files](1031-catching-up-from-the-backlogs-files.md) that came an hour later. A copy began at the flushed tip, which a clone shares. A node now spills its own committed entries first, so the copy must follow them.
  A node that is restoring cannot spill, and is not protected so.
- **A follower that holds a head back can restore from its own backlog again and again,** about 200 times in a second, until it has read the head. That is not mended.

## Checks

The tests in `lineage_test.go` and `clonepeer_test.go` fail without the change. The simulation's stories and 1,500 fresh seeds pass, as do the stories of copies in test/recovery.
