This design never landed as it is. [600](600-a-first-run.md) has the one that did.

# 335. A node that is its own quorum

Decision: With `--replicas 1` the leader is the only voter, its lease stands in for the seals, and the head describes its disk so that only that disk can succeed it. 2027-01-05. Stands.

## The problem

A single node confirmed every write through the bucket, and after a crash waited 1.1 lease lengths. A put took 167 ms against etcd's 1.3, and a crash cost 18 s against 0.9.

The arithmetic already allowed one voter: `w` = `r` = 1. One `max(..., 2)` kept the leader from choosing it. Removing that gives the speed, and three wrong answers:

1. **Reads would rest on nothing.** A read is confirmed by `w` voters, and the leader counts itself. A leader that woke after `cairn recover` would answer from the old history.
2. **Rule (c) would trust any copy of the disk.** It assumes that fewer than `w` disks were rolled back, which here means none. A restored backup would silently lose writes and reuse their revisions.
3. **Rule (c) would depose a live leader without telling it.** With three voters, a restarted node's word is backed by the other nodes' seals. With one, a second process on a copy would take over at once,
   and both would confirm writes until the first next put the head.

## Why it is safe

Take a head with one voter, `v`, and let a candidate's put over that head land.

**The old epoch commits nothing more, and answers no read.** Under rules (a) and (b), `v` has sealed or the holder has stopped, as with any number of voters. Under the new rule (e), one of two things is true.
Either the head was unchanged for 1.1 lease lengths, and a leader with one voter neither commits nor confirms a read by that voter once its lease has lapsed. Or the candidate holds a lock with the id that the
holder's had. The id hashes the kernel's boot id with the lock file's device, inode and time of creation. A kernel gives no other file that device and inode while the holder has it open, and grants the lock
to one process at a time. A node lets go of it only after its last step. `cairn recover` waits for the lease too.

**The candidate has every confirmed write.** Each is in the bucket, or was synced on `v`'s disk. The candidate's disk remembers `v`, has the same lock file, and reaches the index that `v` had synced when it last
put the head. So it is that disk, unless it is a copy of the whole volume that was made after that index was synced. That is the assumption that remains.

**The checks are against the newest head.** Only the voter's own node may use the rule, so its own conditional put tests the head by which it judged. A learner that took its word could hold a newer head than it had.

**A restart does not hide a rollback.** A restore replaces a log that does not reach the flushed tip with one that starts there, and the next process would find that long enough. So while the head names a node as the
only voter, that node replaces no log, and writes nothing to a disk that it has found rolled back. This also keeps a full disk from being emptied, and then taken for a rollback. A failed disk sends the cluster
into bucket mode, where the rule no longer applies.

**The survivor of three** has `replicas` = 3 in the head, so `w` = 2, and it cannot choose itself alone.

The lock's proof serves rule (d) too, but only with one replica or trusted disks. [The review](#review) says why.

## Options

| question | option | why not |
|---|---|---|
| The spelling | a new flag, with `--replicas 1` still bucket mode | `--replicas 1` with no voters was the odd one. `--replicas 0` says what it does, and the default of 3 is unchanged. |
| Is the old process gone? | assume so, as etcd does | It is `--trust-disks`. As a default it lets two processes confirm writes. |
| | a lease of 1.5 s | It costs a put every half second for ever, and any hiccup of the bucket stops writes. |
| | dial the old address | A refusal on loopback, or in a container, says nothing about another machine. |
| Is the disk the right one? | jump the revision after every unclean restart of the machine | No revision would ever be reused, but each power cut would compact the history and make every watcher list again. |
| | compare the log with the flushed tip | A flush can run ahead of a slow disk, so a plain crash could demand a recovery. |
| | keep the lock's id on the disk | A second restart on a copy would vouch for the first. In the head it belongs to the voter. |
| The outage lease | let it apply | A restart of the machine would wait for hours. With one voter it needs `--trust-disks`. |
| Flushing | as with three voters | A write waited a second to be cut, and up to another for the head. The cut now comes after half a second, and the head follows at once. That doubles the puts of a busy node. |

A snapshot from the last second and a power cut leave the same disk and the same bucket, so no rule can tell them apart. The guide says so.

## Wrong guesses

Halving the flush interval was not enough. In the simulation a write still took over a second to be named, because a put for another reason had reset the head's own interval.

With the wait for the lease gone, we expected to be back within 2 s. The stock client took 4.2 s. The start made some thirteen requests in a row, and the node closed new connections until it had restored,
so the client backed off. Now the node holds those connections if the cluster is waiting for it, does not repeat the probe after its own crash, and reads the head once less. The median is 1.9 s.

The measurements are in the results.

## Review

Someone who had not written this attacked it. Four things broke.

1. **The default was weaker than before.** The lock's proof had been given to every node in bucket mode. In the simulation, a clone of a running machine then replaced the leader 14.8 s before the end of
   the lease by which that leader answered reads. The proof now needs `--replicas 1` or `--trust-disks`, so a default lone node again waits 16.5 s after a crash. It also probes the bucket again.
2. **The proof ignored the node's name,** though the argument relied on it. Another node with a lock that looked alike took over 13.9 s early. The name is now compared.
3. **The only voter stepped down for learners that could not reach it.** The rule against that had been dropped as redundant. But once its lease had lapsed in an outage it counted as no quorum, gave way to nodes
   that could not succeed it, and stayed out for a lease length. The rule and its mutant are back, and the scenario now includes the outage.
4. **One voter with `--zone` set off `CairnQuorumInOneZone` for ever.** The alert and the status page's warning now need more than one replica.

The 2 s after a crash hold only while few chunks follow the last snapshot. We did not mend that: it needs a restore from the local disk, which is a new mechanism. The documents now give the slower figure too.

These held, by argument. Containers share a boot id, but two that have the same device and inode also contend for the same lock, and a bind mount changes neither. Two machines that share a network file system have
different boot ids, and wait for the lease. A put that a dead process left in flight is conditional, so either it or the successor's put fails.
The simulation also passed 6,000 seeds in which most plans had one replica, and most had a second set of settings to roll out.

A recent snapshot of the volume can still lose the last writes silently. That needs `--replicas 1`, and the list of assumptions now says so.
