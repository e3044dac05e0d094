# Breaking the backup, undo and the live import

A second reader used the three commands with real processes, on four shared cores, and tried to make each lose data or mislead. No confirmed write was lost.

## Found and mended

| what happened | the fix | its test |
|---|---|---|
| A source that was rolled back or recovered was refused only until its retention dropped the backup's last entry, which is two hours by default. It then passed for a gap. So the second history came in, and the first began to expire. | An object `parted/` remembers the doubt. With that, or after a recovery, the source must prove its lineage. | `TestAnotherHistoryIsRefusedAfterItHasDroppedWhereTheyPart` |
| Of two copiers in a new backup, one deleted the parts of an older snapshot that the other then marked as whole. | Nothing goes until the oldest snapshot that is kept has reached the age of `--keep`. | `TestACopierDeletesNothingThatASlowerOneIsCopying` |
| Undo stopped for good at a value that filled a request, and at a lease that ended while the list was being read. | A refused batch is halved. The one key is named, and the rest go on. | `TestUndoGoesOnPastDeadEndpointsLargePagesAndKeysThatAreRefused` |
| Undo could not list 300 values of 1 MiB on nodes with 1 GiB. | The page is halved. | the same |
| With one dead endpoint of two, undo waited 30 s and said only that time had run out. | It names the cluster to its client, and first asks for the cause. | the same |
| After a live import, `undo --time` before the switch went by when revisions had reached the nodes. | It is refused. | `TestAMoveShowsWhereItStandsAndFollowsAuthenticationBeingEnabled` |
| Interrupted while the nodes hung, the switch said "interrupted", and not that etcd was stopped. | Every failure looks for a fence, and says so. | the same |
| Enabling authentication ended the import with "user name is empty", even with `--user`. | It signs in and goes on, or asks for `--user`. | the same |
| `cairn status` did not show an import. | It has a row. | the same |
| With etcd's leader frozen, a switch with a limit of 5 s ended after 5, 15, 15 and 20 s. | Alarms are listed and disarmed at all members at once. It then took 5.0 s in four runs of four. | `TestAFrozenMemberDoesNotKeepTheFenceUp` |

A flag in memory would have mended the first for `--follow` alone, and not for a nightly run. The price of the rule is a needless refusal when a recovery lost
nothing, but the next run comes after the retention. That is loud, and a new prefix mends it.

## What held

- **Backup.** Two copiers ran 54 times in 70 s, each killed after up to 4 s, while leaders were killed and paused. The source kept 8 s of history, and had values of up to 1.4 MB.
  Twelve restores, by revision and by time, matched the clients' record of 24,287 writes in every key. From nodes of v0.2.0, with no failovers, ten matched.
  The other two asked for moments before the first snapshot, and were refused as the guide says.
- It also went through an upgrade, a rolled-back head, two recoveries, a destination that denies deletions, a single node on `file://`, and a restored source.
- **Undo** put back 100,000 keys in 16 s, and each exactly once through the leader's death. It worked with TLS and users, and from a backup.
- **The import** held through SIGINT and a killed etcd leader behind the fence, two switches at once, a snapshot in the middle of a compaction, a full quota and a recovery.
  No write got in by gRPC, the JSON gateway, locks, elections, the proxy or package `client`.
- v0.2.0 refuses such a bucket by its head's format, and changes no byte. An unreleased build of format 11 calls the snapshot damaged, names effect 11, and does not lead.

A wrong guess: that `undo --time` before an import began would give the empty state. It was refused already.

## The backup's lag

Three nodes took 2,994 puts of 3.3 KB a second for a minute. Both buckets were in the emulator, at 50 to 300 ms and 1% of errors. `cairn_backup_revision` was read every 50 ms, and set against the time of each confirmation.

| run | from the confirmation: p50, p99, most | `cairn_backup_lag_seconds` | CPU | memory at most |
|---|---|---|---|---|
| 1 | 2.2, 3.7, 4.1 s | 1.1, 2.0, 2.6 s | 3.1 s | 209 MB |
| 2 | 2.4, 3.7, 4.1 s | 1.1, 2.0, 2.4 s | 3.1 s | 219 MB |
| 3 | 2.5, 3.8, 4.1 s | 1.1, 2.0, 2.4 s | 3.3 s | 218 MB |

So "a second or two behind the bucket" was true, but a user loses twice that.

## Left as it is

- Undo cannot see that a missing key was made and deleted again, since no compare can. Promise 112 now has that limit.
- The switch's pause grows with the leases. With 15,000 and two switches at once it was 1.3 s, and 4.3 s on starved cores. Reading TTLs early could give a lease a wrong one.
- A run that follows a killed switch compares every key again while etcd is stopped. A fence does not say which cluster was compared.
- Not tried: etcd's leader freezes just before the request to raise the fence, and carries it out when it thaws, after the switch was called off.
