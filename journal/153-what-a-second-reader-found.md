Decision: a rebuild passes over history that contradicts what the nodes remember, an idle cluster folds its inline chunks, and a refused start is forgotten. 2027-01-05. Stands.

# What a second reader found in the work on a lost head

Someone who had written none of it read every change since 1753ed3 to the protocol, the replica, the log, the archive and recovery,
looking for lost writes, wrong answers and false alarms. Four faults came of it. Each has a test that failed beforehand.
[Page 154](154-what-the-second-reader-left.md) has what was examined and left alone.

## `cairn recover` could keep another cluster's data

The keeper [leaves foreign objects alone](101-whose-object.md), so a prefix may hold two histories. The rebuild took whichever
ended highest by epoch. With a cluster of epoch 4 beside one of epoch 1, it put the stranger's keys under our id, warned of nothing,
and deleted our nodes' saved logs (`go test ./internal/storage/archive -run NotAnotherClusters`).

| option | |
|---|---|
| Keep only a history that passes through a tip which some node remembers | Records can be weeks old, and the floor passes them. After a lost chunk it would prefer the fragment before the gap. Not built. |
| **Drop a history that contradicts the newest such tip** | Chosen. A different checksum at that index, or a later epoch before it, is proof. A later recovery's jump excuses it. |

A stranger whose floor is past our tip contradicts nothing, and looks like our own history after a gap. If no saved log can be tied
to what is kept, the command now says so before it asks, and leaves the logs in the bucket.

## A quiet single node kept its last writes in the head for ever

Without voters, up to 15 chunks live only inside the head until they are folded. We wrote ten keys to a single node, waited five seconds,
killed it, and removed its disk and the head. The bucket had no data object at all, and recovery kept revision 1 of 11. With three nodes
it kept all 11. The guide admitted to "the last few" writes, but for a small store that is all of them, however old.

The keeper now also folds when the tip has stood still for 3 s. That costs two more puts for each write of a cluster that writes less
often than that, and nothing for a busy or an idle one. Uploading the chunks without folding would cost one put fewer, but the keeper
would have to remember which are up, and an index has the merit of showing a rollback by itself. We did not build that.

## Restarts pushed the voters out of a disk's memory

A node exits while the head is lost, and each start added an incarnation to the 1,024 that its disk remembers. The shipped systemd unit
restarts every 2 s, so after well under an hour no disk would remember its voter. Putting the newest head back would then no longer
have been enough, since rule (c) needs that. A process that cannot join now takes its incarnation back. We did not wait for the
thousand restarts: the test counts the incarnations after two.

## `cairn verify` could call a sound snapshot damaged

An older build reads a refusal for space as "too large", and writes that into its snapshots. The comparison allowed for two other things that an
older build drops, but not for this one.
