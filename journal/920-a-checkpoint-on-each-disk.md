# A checkpoint of the keys on each node's disk

Decision: a node keeps a *base* (a state without its large values) and a *trail* (the summaries of the entries since), and its log gives up an entry only once the trail has it. 2027-01-10.
[The reference](../docs/reference/formats/checkpoint.md) has the files.

## The problem

Two, with one cause: no disk had the keys.

- Nodes that were killed before they noticed damage to the bucket could not start again: [N17](bugs/bug-known-N17-clean-stop-with-the-only-good-copy.md). Three earlier attempts kept copies of the bucket's objects, and each left a gap or made an upload wait.
- A restart on a warm disk was no quicker than one on an empty disk. At 6,000,000 keys an outside run took 12.6 s, of which 7.2 went to replaying 5.1 million entries.

## The options

| option | |
|---|---|
| Keep the ends of the bucket's objects | Tried three times. Only the leader has them without a download, and a head can name an object whose file is not there yet. |
| A base, and the whole log from there on, as [900](900-the-formats-of-this-round.md) first said | At the target the log takes 60 to 120 MB/s, so a base each 50 s would keep 3 to 6 GB of it, which `wal.Open` reads into memory. A base each 5 s would write 40 MB/s. |
| A base, and the states' differences | It needs a diff of two states. The summaries are that already, and carry the chain of checksums. |
| An embedded LSM tree of the keys | Its compactions write each key ten times or more, and it has no position to check. |
| **A base, and a trail of summaries** | Chosen. A summary is about 2% of the fleet's entry, so the trail may be long while the log stays short. |

## Why it leaves no gap, and why nothing waits

The keeper stands between the protocol and the log. It sees each `Append`, `Replace` and `Trim`, and passes a `Trim` on only as far as the trail has been synced. So the protocol is unchanged, and
the trail gets only entries that the protocol has called disposable: committed, and in the bucket or the backlog. If the trail falls a whole backlog behind, the log is trimmed regardless and a new *line* begins.

Large values were the part that the first sketch missed. The cache takes a value 10 to 110 ms after it is published, and synced nothing. A killed node therefore had its newest values only in its log, which a restore
trims without publishing. So before entries move to the trail, the keeper puts their values in the cache, where nearly all are already, and syncs it. A sweep now syncs its copies before it deletes their source.

## Why it cannot give a wrong answer

What it loads is handed to the ordinary restore as the state to go on from. That uses it only if the chain of checksums leads from it to the head's tip. No rule about clusters, recoveries or rollbacks was needed.

One case needed care. The restore takes a state that is *past* the tip on trust, since that used to be the node's own committed state. So the keeper never loads past the tip, and starts over if the head has gone back meanwhile.
For the same reason the older base stays until the bucket has reached the newer.

The log's unflushed entries are not loaded. A killed leader's last entries are often not in the history, and one of them would spoil the whole state.

## What it does not cover

- A node that has just restored from the bucket has no base for as long as writing one takes, and until the next flush.
- A follower whose log ends before the tip needs the chunks in between. A quorum has every flushed entry, so another node leads and takes a snapshot, from which this one restores.
- Without voters, an entry may be in the bucket before it is in any log.
- The index of each key's revisions is not kept. It only says which chunks to read, so it is worthless where the chunks are lost, and it is loaded behind the vote.
