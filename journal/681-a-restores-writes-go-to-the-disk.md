# 681: The writes of a long restore go to the disk

**The problem.** [K4](bugs/bug-K4-a-restore-that-keeps-every-change.md): a restoring follower dropped the writes that it had no memory for, and restored again for as long as they went on.

| option | why not, or why |
|---|---|
| Give up the old state | It frees one state's worth, but each entry also leaves a step, and those have no bound. The node would have to stop serving too. |
| Keep the local log, or spill chunks as in an outage | Both hold the values: 210 MB a second at ten fleets, where the keys and steps are about 6. |
| **Write the run to the disk whenever it has a quarter of its room** | No restore is too long while the disk has room. Most never touch it. |

The files have no names, and their checksums stay in memory. If the disk is full, rots or hangs for 30 s, the node restores again, as it did.
A run's steps are now encoded, as its changes were, so a run goes to the disk almost as it lies.

**A wrong guess.** The first version still failed the test. One flush hands over a second of entries in one step, which was more than the whole room, so the run was dropped before
the disk could take any. While a write to the disk is under way, the next run may now grow to `--backlog-bytes`. The log has just let go of those entries.

## Tests

`TestAFollowerWithNoRoomForTheWritesOfItsRestoreCatchesUpInTheEnd` lost only its mark. `TestAFollowerWithNoRoomForTheWritesOfItsRestoreRestoresAgain` has one more line, which makes
the disk refuse the runs, and the same checks. `TestAFollowerWhoseDiskLosesTheWritesOfItsRestoreRestoresAgain` is new. No test takes real processes down this path.
