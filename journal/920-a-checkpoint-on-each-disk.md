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
- Nothing reads the files while the node runs, so rot in them is found only at the next start. That matters only if the bucket is damaged too, and every node's copy.
- The index of each key's revisions is not kept. It only says which chunks to read, so it is worthless where the chunks are lost, and it is loaded behind the vote.

## How often a base is written

A base is due once the trail has a sixth of its *work*. Work counts keys or changes, and bytes, so a base of many small values is written less often than one that only names large values.
For 6,000,000 keys of the fleet's kind that is about 830,000 writes, or 28 s at the target. A quarter was tried first: at 3,000,000 keys, applying that trail was 0.84 s of the 1.2 s that one core must do alone.

`go test ./internal/storage/checkpoint -bench Restart -keys N`, on three cores that other work shared (the machine's load was about 200), with a trail of a sixth as many writes as keys:

| keys | load, s | writing the base, s | base, bytes a key | trail, bytes a write | trail, µs a write |
|---|---|---|---|---|---|
| 600,000 | 0.41 | 0.20 | 11 | 47 | 0.9 |
| 6,000,000 | 4.5 | 2.1 | 11 | 49 | 1.0 |

So at the target a node writes about 2.4 MB/s of bases and 1.5 of trail, and spends a tenth of a core. Beside 60 MB/s of packed values that adds 0.07 to the writes of each value.
The benchmark's keys compress better than real ones, and its entries have no request ids. At 35 bytes a key and 80 a write it would be about 0.13.

## A restart, measured

`bench empty --keep-disk` kills a follower under load and starts it at once. The figures are the seconds until the head names it as a voter, for each round. Three nodes, the emulator with its default
latencies and the generator shared the same three busy cores. Values were of 100 to 600 bytes.

| | v0.4.0 | the checkpoint | and the start's round trips side by side |
|---|---|---|---|
| 600,000 keys, 3,000 writes a second | 4.7, 4.0, 5.1, 5.2 | 3.4, 4.9, 4.1, 3.7, 3.9, 4.3, 3.5 | 2.9, 2.9, 3.2, 3.2 |
| 1,500,000 keys, 5,000 a second, 1.1 million entries after the snapshot | 8.6 | | 5.0 |
| the same, 0.3 million entries after it | 6.4, 6.0 | | 3.7, 3.8 |
| read from the bucket, GB | 0.08 to 0.30 | 0.01 | up to 0.02 |

**The goal of 1.5 s at 600,000 keys is missed, and 4 s at 6,000,000 was not run with whole nodes.**

The wrong guess was that the keys were the cost. At 600,000 they are loaded long before they are wanted, and the restart is the bucket's round trips, of about 0.2 s each in the emulator.
A start made about thirteen in a row: the head (1), the evidence of a rollback (5), the identity (4) and the probe (3 or more). The probe now runs beside the rest, once the identity has shown that the bucket is the disk's home,
and the evidence takes one less. After that come 1.1 s for the node's record, the leader's look at it, and the head that gives the vote back.

What is left to try: the identity's four reads could be two. Below about 2 s, a restarted voter would have to keep its seat without a new head, which is a change to the protocol.
At 6,000,000 keys the part that one core does alone is about 1.8 s, by the profile at half that size. Merging the trail into the sorted keys before the table is built would save perhaps a third of it.

## The steady cost

`bench fleet --scale 0.1 --audience 0.02 --rate 3000` for 45 s, against the same commit with the keeper taken out, in the order without, with, with, without:

| | without | with |
|---|---|---|
| disk writes of a node, MB/s | 16.3, 17.1 | 16.2, 16.4 |
| cores of three nodes | 1.77, 1.86 | 1.82, 1.77 |
| confirm p50, ms | 5.9, 4.8 | 8.0, 6.4 |
| confirm p99, ms | 28, 29 | 37, 29 |

The bytes and the cores do not differ by more than the runs do. The median was higher in both runs with the keeper, but the machine's load was between 170 and 220, and the disk was shared.
Both builds at once on the same cores, at 1,200 writes a second and a load of 630, gave 18.5 ms without and 19.5 with. **So a cost in latency is neither shown nor ruled out, and needs a quiet machine.**
If there is one, look first at `values.Cache.Sync`, which syncs two files for each segment.

## What failed on the way

- `TestANodeWhoseBacklogWasDeletedSaysSoAndTheOthersLoseNothing` failed, because the log still had what was spilled, and the node started. That lost nothing, but the limits of an outage count on a short log. Spilled entries now go to the trail at once.
- A node with only small values that was stopped as it started exited with 0, whatever the bucket had lost. That was right while its disk had no keys. It now checks the bucket first.
- Two planted mistakes were not caught until the story let the keeper hang, and asked for a quorum of restored nodes in place of one.
- `TestAWatchOutlivesDamageToTheBacklogOfAFollowerWithANewDisk` ran out of its time once, while the machine's load was 500, and passed in the next run of the suite.
- `TestARunningNodeKeepsABacklogThatTheHeadOfACopyHasPassed/adopted` failed in one of two runs. Running nodes refused the copy, and then stayed halted at home, by the mark of the copy's node. That is seconds after any start, and its cause was not found.

The simulation's other searches still restore from the bucket at each start, which keeps that path covered. `TestSeedsWithCheckpoints` runs six of them with checkpoints.

## Two bugs that a whole run of CI found

- **An idle node kept its last flushes in memory.** The keeper learned of a flush only from the next write's `Trim`. `TestWhatIsCountedAddsUpToTheLiveHeap` failed with 83 MiB that nobody counted.
  The keeper now settles a committed state that the head has reached. In 42 samples the heap was 134 to 182 MiB, and with the fix 111 to 118 in 24.
- **A preload could pick a base that was half deleted,** and the restore then went to the bucket. That first fix changed the draws of `TestARestartAtAnyMomentNeedsNoObject`, which then failed.
  It failed without the fix too, for 5 of 12 other draws. A preload now counts only if it has loaded the newest base. The first try, which kept a preload's error, left 5 of 24 failing, and the second waited twice for a hung disk. The test keeps its draws, and has five more.
