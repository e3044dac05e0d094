*From a branch that never landed. Replaced by [790](790-guests.md), in which a follower lends the state.*

# A restart in an outage

Decision: in an outage each node writes a local snapshot, from which it can restart and serve as a learner; it does not vote again until a head names it. 2027-01-05. Stands.

## The problem

A starting node took four things from the bucket: the head, the state at its tip, the other nodes' addresses and keys, and their trust in its own new key.
So a follower that restarted in an outage of two hours was away for the rest of them.

## Where the state comes from

| option | why not, or why |
|---|---|
| Wait for the bucket, as before | It harms nobody, and remains the fallback. But the node serves nothing, and its copy of the tail stops growing. |
| A peer sends its state | It needs a new stream in the protocol, with its own flow control, and load on the one leader that cannot be replaced. The head and the keys would have to be on the disk anyway. |
| Always keep a snapshot on the disk | Every cluster would pay in writes, all the time, and keep a private key on its disks. |
| **Write one when the head stops changing** | It costs nothing until an outage. A node that crashes in the first 8 s or so has none. |

The state is the one at the flushed tip, so that the rest of the node sees an ordinary restore. A node has left that state behind by the time that it learns where the tip is.
So it keeps a state from a flush or two ago, with the entries since, and applies those up to the tip only when it needs to.

## Why starting offline is safe

- The head is one that this disk's last process held, and no later one is known to the disk. The state is a prefix of what the bucket had. So the process knows nothing that a follower
  which had slept since that head would not know, and it is marked as having stalled. It publishes only on a leader's word, and reads the records and the head before it puts a head.
- It is a new incarnation. No quorum counts its acknowledgements, and its seal counts only as that of any restarted node.
- It does not probe the bucket. It is the same cluster, whose earlier processes did.
- The key is the cost. Whoever reads a data directory during an outage can pose as that node until it next starts with the bucket, which for a discarded node is never. With the operator's own CA no key is written.

The simulation never deletes a local snapshot, so its processes also start from heads and keys that are long out of date.

## Why it does not vote again

The head names the old process, c1. To let its successor c2 count in its place we would have to know that c1 has not sealed the epoch, since a seal is not on the disk.
Otherwise b closes the epoch with its own seal and c1's, and chooses a log, while the leader and c2 go on confirming. We looked at three ways.

| option | why not |
|---|---|
| Put seals on the disk | Every takeover would wait for a sync, a voter with a failed disk could not seal, and one rolled-back disk would lose a write. |
| c1 says, as it stops, that it never sealed | It does nothing for a crash. And c2 could seal, restart, and be counted as c3. |
| A quorum of the others promises to ignore c1's seal | This is sound for rule (a), by the usual intersection. But the promises are in memory, and rule (c) takes answers from restarted processes, which have forgotten them. |

Here is the last one's failure. A learner holds b1's answer. b restarts, and b2 is counted. Then c restarts, c2 answers, c restarts again, and c3 is counted. b2 and c3 confirm a write that the leader's disk lacks,
and the leader restarts and answers. The learner now has three answers from disks that remember their voters, and none has the write. A second round of seals would mend that, we think.
But it is a change of membership without the bucket, in the rules on which every confirmed write rests, and we have no model of it. It would serve only the second failure of a follower within one outage.
So the restarted follower counts as a failure until the bucket is back, and `/readyz` says so.

## An attack on the argument

Someone who had not written this tried to break it. Three things broke, and each now has a test that failed before its fix.

| what broke | the fix |
|---|---|
| A restarted node let clients in as soon as it had published its snapshot's state, which is as old as the outage, users and permissions included. With real processes it answered a serializable read at revision 2, when 18 had been confirmed before it started. | Under an outage lease, a node turns connections away until it has published all that was committed when it first heard a leader. |
| A node that was waiting to leave exited as soon as the bucket was back, and in one run of three left the file with its private key behind. | It looks at the head once more as it exits. |
| The test of a head that was put back passed even without the rule that an offline process reads the records first. A stricter one made two histories *with* the rule: the successor's record was waiting behind a put that had hung in the outage, so nothing showed the rollback. This needs no outage lease. | A new leader puts its record at once, even if another put is in flight. Both rules now have a mutant. |

By reading alone, a damaged or outdated file, or one of another cluster or from before a recovery, is refused by its checksum or by the disk's marks. One that is copied from another node has a key that no peer accepts under this name.

What remains is that an offline process has not checked that `--bucket` is the right one, and writes its record there once it can. And a client that was let in while the node had neither a state nor a leader
keeps its connection, and may read serializably while the node catches up.
