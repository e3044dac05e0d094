# Trying to break the outage lease, the backlog and zones

Somebody who wrote none of [460](460-the-outage-lease.md), [461](461-the-backlog-on-the-disk.md) or 480 read them, and gave the seeds with zones long outages too. 2027-01-08.

## What broke

| fault | how we knew | repair, and its test |
|---|---|---|
| **A lost backlog.** Nodes that started on a recovered *copy* of the bucket deleted their backlogs, and set aside only the ends of their logs. Back on the right bucket, none could start. | By reading, and then with real processes. | The folder is moved in with what is set aside. `TestABacklogThatARecoveredCopyOfTheBucketDisplacesIsSetAside` |
| **A winner that slept between its bid and its win kept the outage lease.** `cairn recover` counts a frozen node as stopped. The window is short, since the winner needs the bucket to begin, and its next put fails. | Zoned seed 2961. | The gap counts from the bid. `TestAWinnerThatSleptForALeaseAfterItsBidHasNoOutageLease` |
| **The leader held two backlogs in memory.** The uploads that were under way as an outage began kept their records for all of it, while the log spilled them and filled again. | Zoned seeds 100560, 101313, 102430, 2388 and 2980. | Once new writes need the room, those uploads are cut again from the spill. `TestUploadsThatHangDoNotKeepSpilledRecordsInMemory` |
| **A running node whose spilled files were deleted went on spilling,** and so went on confirming writes that it could never upload. | By reading. | Each write first looks for the oldest file. `TestASpillWhoseFilesAreDeletedTakesNoMoreUntilTheyAreFlushed` |
| **Such a node blamed the bucket as it refused to start.** | With real processes. | It names `backlog/`. `TestANodeWhoseBacklogWasDeletedSaysSoAndTheOthersLoseNothing` |

Each test fails without its repair.

## Options that were passed over

- To count the uploads' records toward the backlog's limit would have stopped the writes for the whole outage. To cut them again as soon as they are spilled would throw away slow uploads that need no room.
- A backlog that is set aside keeps its room on the disk until an operator deletes it. We chose that over deleting the only copy of confirmed writes. The log warns of it.

## A drain that was slow, and not stuck

Zoned seed 677 still had a backlog a minute after its faults. It had values of 3 KB, a limit of 4,096 bytes, and so one upload at a time, under a load of several times what that carries.
The backlog fell evenly from 2.1 to 1.5 MB in that minute, which is the quarter of the link that a drain is promised. With no writes at all it would have taken about 50 s.

So the test was wrong: nothing promises a drain in a minute. All else must still mend in one. A backlog may now outlast it, but only if it has lost a sixth of its size for each minute gone by.
That is looser for a slow drain, and still fails one that does not end.

## Read, and not broken

- A spill that is damaged, has a gap or lacks an end: the node forgets its incarnations, or does not start. Files and folder are synced before the log is trimmed.
- `holdsTip` goes by index, but a spill from before a recovery never reaches it, and a start checks the lineage of the spill's beginning.
- A new node under a given-up voter's name does not shorten the recovery's wait.
- With real processes, `backlog/` was deleted under the leader and one follower, and the third node uploaded it all. Deleted under all three, a snapshot could still be saved. Each was run once.
- Zones only choose among sets that the usual change brings into force.

## What is left

- A file that is deleted from the middle of a running node's spill is noticed only when it is read, or at the next start.
- A cluster that makes 10^9 writes in one outage, near the end of its block of revisions, runs on into the next. Writes do not stop for that. The manual now says so. It was not run.
