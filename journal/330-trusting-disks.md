*From a branch that never landed. Not ported yet, and still wanted as a switch that is off by default.*

# Trusting disks

Decision: With `trust_disks` in the head, `r` nodes whose disks remember their voters close an epoch, and seals stay in memory. 2027-01-05. Stands.

## The problem

Rule (c) waits for an answer under every voter's name, so that one disk which has been rolled back cannot lose a write. If all three nodes crash and
two return, or the leader dies while a follower restarts, the cluster waits for ever. etcd assumes that disks are never rolled back, and carries on.

## What a restarted process must remember

Our first guess was that a process which answers for its predecessor needs a durable seal, as a Raft node needs a durable vote. The fear was this:
`b` seals for the candidate `c`, restarts, forgets, and helps the old leader `a`, which is still alive, to confirm a write that `c` never sees.

It cannot happen, because a vote belongs to an incarnation and the answer concerns that incarnation, not the process that gives it.

1. The head names the voter `b1`. A process `b2` says that its disk remembers `b1`. It holds that directory's lock, so `b1` is dead. A dead
   voter has sealed every epoch for good, which is more than a seal on disk would say.
2. `b1` acknowledged only what it had synced. The disk is trusted, so `b2` found all of that, and has since dropped only entries that the bucket holds or that
   a later leader replaced. This covers an acknowledgement that is still in the network.
3. With `r` such answers or ordinary seals, at most `w - 1` voters are left to `a`. It can commit nothing by a quorum, and no probe sent from then on can confirm a read.
4. `b2`, or a later `b3`, may follow `a` again, but `a` counts neither. To give one a vote it must put the head, and until that lands the old voters stay in force.
   The candidate's put is conditional on the head that it closed, so only one of the two puts lands. The same goes for a commit through the bucket.
5. The epoch needs no record either. An acknowledgement commits something only once it reaches the epoch's opening entry, and a process that finds
   that entry on its disk rejects all earlier epochs.

The setting is read from the head that the candidate replaces, so the conditional put also proves that it was in force. The leader's behaviour does not depend on it.

**This rests on a restarted process never inheriting a vote.** Any later change that lets it do so must first write seals to the disk.

| option | for | against |
|---|---|---|
| A restarted process inherits the vote, as in Raft | No change of voters after a restart | A sync before each answer to a seal, a new field in the log's manifest, and a disk that is full can no longer seal |
| **One more case in `closedBy`** | Two lines, and no change of a stored format | The opening entry commits through the bucket, which took 0.25 to 0.36 s in two takeovers |
| Trust disks by default | The same behaviour as etcd | It weakens a promise |

## What is given up

One disk that silently lacks synced entries can lose the unflushed writes, where it took two. A copy of a running node's disk counts too, since step 1 fails for it.
So does damage to the very last batch before a crash, which the log cannot tell from a torn write. We considered distrusting any disk whose log ends in a torn batch.
But a power loss under load leaves such batches, which is the very case that the flag is for, and damage to the batch's header would still pass.

## The wait at the start

A process that starts gives the leader 3 s to be heard, unless its address refuses connections. Under rule (c) that cost nothing. With trusted disks it would have been
most of the outage whenever the old leader's machine is silent, so there it is 1 s. We did not go lower: in two restarts beside a live leader, the first message from it came after 0.28 and 0.67 s.

## Checks

A third of the simulation's seeds trust their disks, and a new last failure brings a bare majority back from a blackout. Four mutants are caught by scenarios:
an empty disk is trusted, a damaged disk is trusted, a node's own flag decides, and a restarted process inherits the vote. The last is the fear above, made real.
The earlier model of the protocol has not been extended to this rule. The record has the times.

## A second look

Someone who had not written the rule then tried to break it.

**What held.** The argument for seals in memory survived a reading of every path by which a later process drops entries. Two runs of real processes under load, made once
and not kept, broke no promise:

- In an outage, both followers restarted from their local snapshots, one with a spill and one far behind. They took over while the old leader was alive and cut off.
- An empty node took the name of a leader that was alive, cut off, and under an outage lease. Both then ran under that name. This was done with and without trusted disks.

The shorter wait in `cairn recover` skips only addresses that refuse connections, and a node opens its port before its log.

**What broke.**

- The advice promised too much. In the simulation we flipped one bit in a follower's last batch, while the leader was down and the other follower was behind. With trusted disks a confirmed
  write was lost, as this page had foreseen. But it was also lost *without* them, once an empty node was started as advised, although no disk had been restored from a copy.
  When the leader came back with its disk, nothing was lost. The advice and the guide now name this case.
- `cairn recover` skipped the wait for an outage lease if a disk under the leader's name remembered its voter. A restored image of a leader that is still running does that too, and so does
  the old disk of a name under which an empty node now leads. Such an answer now counts only if disks are trusted, and that voter is the holder.
  The command still believes the followers' disks, when there are so many that it says that no recovery is needed.

**The simulation had become milder than it needed to be.** With trusted disks it damaged only the manifest, and a seed that turned the setting on or off lost no disk at all.
Now any file is damaged, with the manifest added only if entries would otherwise vanish unnoticed, and those seeds lose disks like any other.
