Decision: a node that finds the head missing or rolled back halts and saves its log in the bucket, and `cairn recover` builds a new head from those logs and the objects. 2027-01-05. Stands, with the corrections of [181](181-a-recovery-that-refuses.md) and [182](182-its-own-head-put-back.md).

# A lost head

## The problem

Every rule of the protocol assumed that the bucket keeps the newest head. A review deleted it, and put an older one back.
`go test ./test/recovery -run 'Lost|Newest|ObjectsAlone'` now does the same. All ten of its cases failed on the build before:

| what was done | what happened |
|---|---|
| The head was deleted or rolled back under running nodes | `/readyz` said "waiting for the bucket", though the bucket was answering |
| The head was deleted, and the nodes restarted | The error advised an empty directory |
| That advice was followed | The node founded a new cluster over the old objects |
| The head was rolled back, and the nodes restarted | They started. With one replica that drops the confirmed writes in the node's own log |

## Noticing without false alarms

Slow answers bring old heads all the time, so "older than the one I know" is no evidence. But the bucket is strongly
consistent: a read must show a head at least as new as any that was known *when the read was sent*. So each read is checked
against a mark taken at that moment, and a starting node gathers its evidence before it reads the head. No timeout or count
is involved. The simulation fails any run in which a node halts or refuses to start while the head is untouched.
`go test ./test/sim -run TestSeeds -seeds 5000` found none.

A restarted node needs something to compare with. We considered four things, and use the last three.

- **The log alone** is not enough. Without voters, entries beyond the head's tip look the same whether or not a later head
  confirmed them.
- **A note on the disk.** To be exact it would have to be synced before each confirmation, which is a second sync on the
  write path. It is written beside the steps and never synced. To cover a stale note, a takeover without voters now keeps a
  log that goes on from the tip, where it used to cut it. Then an unnoticed rollback loses nothing that the log holds.
- **The nodes' records** carry the mark too, which stops a node with an empty disk.
- **An index that goes on from the head's tip** proves a later head, with no node's help. An unnamed chunk proves nothing,
  since leaders die between an upload and the put that names it.

## Getting the logs to `cairn recover`

[Recovery](80-recovery.md) asks running nodes for their logs. That needs a head, to know the cluster and the epoch to seal, and
would have kept a restarted node running without one. Instead each node puts its log in the bucket. A running node then
waits, and goes on by itself if the newest head is put back. A starting node exits, which an operator's tools notice. The
command needs only the bucket, and one path serves both kinds of node. We did not build the other way.

The rebuild follows the checksum chain and takes the branch that ends highest, as a takeover does. It always jumps the
revision, because it cannot know that it has seen every disk.

## Wrong guesses

- **"A halted node can forget its bid."** The simulation's story put the head back and found an upload 19 s after the
  lease had ended, by its own count. The node had sent two different heads with one counter and epoch. The bid now stays in doubt.
- **"Keeping the entries of inline chunks costs nothing."** They exist only in the head, so the log should outlive them. Keeping
  them in memory overran the simulation's memory check in five of the first 607 seeds, because of the values that they had replaced.
  Keeping them only on the disk still failed one seed in 3,000, because a restart loads the whole log. They are now kept on the disk
  up to a quarter of `--recent-bytes`.
- **"The highest epoch wins."** A recovery that loses its put to a leader leaves a chunk of a higher epoch than the true
  history's. A jump counts for its epoch only if something follows it.
- **"A snapshot with a meta is whole."** Only the head said how many parts it has. The meta now says so too, and is deleted first.

## What is left

A running node saves its log, not its state. If the chunks are lost too, and the log in memory does not reach back across the
gap, recovery stops at the gap although the node still holds every key. It says so before it asks.
