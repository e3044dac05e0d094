# 680: A snapshot outlasts its leader

**The problem.** [K6](bugs/bug-K6-frequent-takeovers.md): only the process that began a snapshot could finish it, and one of 40 GB takes minutes. Two things stood in a successor's way.
It lacks the state at the snapshot's position, and its puts could race with the dead leader's.

| option | why not, or why |
|---|---|
| The successor restores that state beside its own | 15 s of several cores at 6,000,000 keys, just after a failover, and no progress in a shorter epoch. |
| It works back from its own state | Old versions are only in the chunks' blocks, which are gigabytes. The history's index goes with each compaction. |
| Each part has its own position, and chunks make up the difference | The case could not arise, and nothing would be pinned. But no snapshot would stand alone, which the floor, repairs, `verify` and a rebuilt head all rely on. |
| **The keys go first, as an outline** | A successor reads them 8 MB at a time. The finished snapshot has the old format, so no reader changes. |

Only the last was built. The race is settled by putting a draft's objects only if absent. Two builds may compress a part differently, so the loser reads the winner's and lists that.
The shelf on which a process kept its draft, the claims every nine epochs and the counts of abandoned snapshots are deleted.

The outline of 40 GB and 6,000,000 keys adds 0.13 GB to an upload of 18.1, and the head named it 4.1 s after the snapshot began (`-bench Snapshot -scale 10` in `bench/archive`, one run on a busy machine).
For a state of small values it would nearly double the work. So such a snapshot is a draft only if it was due when its epoch began: the first takeover starts it again, and no later one does.

**A restore starts from the outline too.** It no longer replays the entries of the minutes that the upload takes, which at 30,000 writes a second are 6,000,000 or more.

## What it costs, and what is left

- No follower keeps the values that have been replaced since the draft began, so a successor reads from the bucket those that its cache has swept, a block for each.
  By arithmetic, ten fleets have replaced about 300,000 such values after a minute. That is up to 27 GB of reads, against 18 GB of puts to start again. It was not measured.
- One leader must still last for the outline, and each for a listing, two reads and five puts to gain anything.
- A draft whose parts are too large for a successor's memory is given up, and so is one of v0.2.0.

## Tests

`TestASnapshotIsTakenThoughNoProcessLastsForItsUpload` lost its mark, and now also verifies the bucket. `TestASnapshotThatTakeoversKeepCuttingShortIsHurried` ends in `IsFinished`, with the same body. Two went with the shelf:

| removed | what checks its claim now |
|---|---|
| `TestADraftWhoseProcessStaysAwayIsReplacedAndNeverTakenUpAgain` | `TestADraftThatCannotBeFinishedIsReplacedAndNeverTakenUpAgain`, for eight causes. An absent process is no longer one. |
| `TestAFollowerLetsGoOfItsDraftOnceAnotherHasTakenASnapshot` | `TestAFormerLeaderKeepsNothingForItsDraft` |

The simulation has a new story, which catches two planted mistakes, and passed 3,000 fresh seeds from 68,000,000. `TestASuccessorFinishesAKilledLeadersSnapshot` uses real processes.
