Decision: a takeover without voters may keep a log that goes past the tip, and both waits for the permit stay. 2027-01-05. Stands.

# What the second reader examined and left alone

This continues [153](153-what-a-second-reader-found.md).

## Keeping the log under rule (d)

The model that the protocol was checked against takes the bucket's tip under rule (d). The code now keeps a longer log. We did not run the
model again, so this is an argument, with the simulation behind it.

1. While the head has no voters, nothing past its tip is committed. The voters are emptied only by a put that flushes all that they
   confirmed, and new voters confirm nothing by themselves until the head names them.
2. So no client has seen those entries, and none was told that they failed. "Never" is itself an entry, and is given only once it is flushed.
3. A leader serves only after its opening entry is flushed. From then on an older log no longer passes through the tip, and is ignored.

The entries that are kept are therefore writes of unknown outcome, which any takeover may keep. Rule (b) has always done so without voters.

## Emptying a full log

The log is emptied only if it ends no later than a position that is in the bucket. Whatever it held is then flushed, or was overwritten
by a later epoch. So the disk may go on remembering its incarnations for rule (c).

## The two waits for the permit

The node's guard waits for chunks and deletes, and `awaitGuard` in the S3 transport waits for any put that is under way. The second
matters only for heads. Neither sends a byte while it waits, and each ends with a check that names the epoch. Removing `awaitGuard` would
make a large head on a slow link start again at every stall, so both stay.

## What was run

These were throwaway tests on real processes under load, built from the helpers in `test/recovery/head_test.go`. None found a fault.

| what | result |
|---|---|
| Six clusters, of one and of three nodes, each lost its head four times: deleted, or replaced by a head of any age, even from before an earlier recovery. The nodes were running or killed, with `--retention 1s --delete-grace 0s`. | Every confirmed write was kept, and no revision was given twice. |
| Nodes were stopped, killed and wiped for 70 s, and came back as this build or as 1753ed3 at random: 42 starts. | No node halted. |
| The leader was paused until it was replaced, 37 times, with `--leader-timeout 200ms --flush-interval 50ms` and deletions going on. | It put and deleted nothing but its own record in the 700 ms after it woke. |
| 3,571 transactions each deleted 5,120 keys, while leaders were killed or paused. | Each applied whole and at most once. |

`go test ./test/sim -run TestSeeds -first 7000000 -seeds 15000` passed too.

## What is left

- A leader of build 1753ed3 has a permit of 500 ms, and followers of this build replace it after 250 ms. During a rolling upgrade,
  a pause between the two can let it upload a chunk that no head will name. Giving the new nodes `--leader-timeout 500ms` until the upgrade ends avoids that.
  This was mended afterwards: a process of an older build is now given its own 500 ms.
  We reasoned this out and did not reproduce it.
- A rebuild that is interrupted may leave an index of chunks that no head named. If the newest head is then put back instead, starting nodes
  take the index for a sign of a rollback. Running `cairn recover` again gets past it. This too was only reasoned out.
