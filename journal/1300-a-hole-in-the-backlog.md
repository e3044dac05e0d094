# A hole in the backlog

Decision: a file of the backlog that is damaged on every node is treated as a chunk that the bucket has lost. 2027-01-10.

## The problem

[Page 1031](1031-catching-up-from-the-backlogs-files.md) said that such a cluster "needs an operator in any case". On real processes one bad bit in one write on each node kept 800 sound writes out of the bucket for ever, and a restart and a recovery then lost them: [unshown-N1](bugs/bug-unshown-N1-one-damaged-write-cost-an-outage.md).

## Getting the bucket past it

| option | |
|---|---|
| Jump: write a snapshot of the present, and move the tip to it | It loses the history of every sound file after the hole, and watchers with it. It is also a new way for the tip to move, which every rule about the tip would have to learn. |
| Name the hole only in one head with a snapshot past it | The bucket would never be unrestorable. But only the present state can be written, so that head would name the whole backlog, thousands of chunks. |
| Upload the file with its damaged section left damaged | It keeps the history of the file's other blocks. But the object would have the name of a sound copy that another node might still upload. |
| Make the file again from the checkpoint's trail and the cache of values | Values that were replaced may have been swept, so one of the others is needed as well. |
| **Name a gap, and report it as damage** | Chosen. Rebuilt indexes have gaps already, so v0.5.0 reads them. Readiness, the snapshot past the damage, the last copy at a stop and `cairn verify` all follow from the report. The protocol does not change: to it, an upload has succeeded. |

Between the head that names the gap and the snapshot, the nodes have the only whole state, as after any lost chunk. They had that before too.

The leader gives a file up after five attempts in which every voter was asked and none had a copy, or after 120 if a voter is silent. An attempt that finds a copy and cannot write it counts for nothing, since a full disk is likely after an outage, and another node can then lead.
A voter that is away for longer loses its copy of that file's history. To wait for it for ever would keep every later write on two disks.
That rule gave up sound copies, and [was replaced by a proof](bugs/bug-shelves-1-a-gap-was-named-without-proof.md).

## Starting with it

A start used to give up the whole backlog and the log for one bad file, and to forget its incarnations. But a running node votes with a damaged file, known or not. So a start that keeps the file in its place adds no new state, as long as the file's two positions are known.
Its footer gives them, or else its neighbours. The restore then meets the damage, and tries again once the file has been mended.

If no node can mend it, the checkpoint leads past it. Its trail takes entries as soon as they are spilled, and in a long outage it begins new bases. A restore had only never looked beyond the bucket's tip.
It now does so if the backlog is damaged, and takes the state only if the backlog's chain of checksums passes through it.

A wrong guess: the simulation would need no change. Its nodes had never mended a file, since a start threw it away.

## Recovering past it

A recovery is still needed if disks are lost too, or no checkpoint leads past the file. It reads only the bucket, and used to end at the first hole. With `--accept-loss` it now applies every later entry that is sound, since an entry says what its keys became.
The result is a state that no node has had, so it must not have a position that any node has had.

| option | |
|---|---|
| Snapshot it at the log's own last position | A node whose checkpoint has the true state at that position would keep that, and the nodes would differ. |
| Upload the later entries anew, in the recovery's epoch | It needs no snapshot. But an interrupted recovery would leave chunks of a later epoch, which are the evidence of a head that was rolled back. |
| **Give it a position of the recovery's epoch, with a snapshot, and a gap that leads there** | Chosen. It uploads all the data once, and `cairn verify` reports the gap until it has expired. |

A key whose lease was granted by a lost entry is deleted, since it would never expire.

A recovery that must also rebuild a lost head still ends at the hole, which is known issue 61. Without a head, a log that nothing leads to may be of a clone, and to apply it would mix two histories.
Any recovery leaves out the entries of an epoch that ended inside a later hole, since nothing shows that they are of this history.

## With real processes

Three nodes confirmed 660 puts of 50 KB in an outage, and were killed. One file was damaged on all three, and they were started as the bucket came back. Each was then stopped and emptied, and every value was read from the bucket alone.

| damage | checkpoints | keys kept | ready after the first read |
|---|---|---|---|
| a bit of a block of records | there | 660 | 8 s |
| the file cut to 20 bytes | there | 660 | 9 s |
| a bit of a value | deleted | 660 | 8 s |
| a bit of a block of records | deleted | 640 after a recovery, and 260 before this change | 1 s |
| a bit of a value, and two disks emptied | there | 640 after a recovery | |
