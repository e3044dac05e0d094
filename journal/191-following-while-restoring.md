Decision: a node follows the leader while it restores, and keeps each key's last change to apply afterwards. The leader's pin is gone. 2027-01-05. Stands.

# Following the leader while restoring

A follower that was restarted under 10 MB/s of writes, with 15 MB/s from the bucket, never caught up. 1753ed3 was reported to take 13 s.

We first ran it with the machine's whole memory, and it caught up in 11 s. With `--memory-bytes 1GiB` it went round for good. Each restore of
50 MB of keys took 9 s or more, and the leader kept 3 s of its log: 64 MiB, counted with the values that were replaced. 1753ed3 kept a fixed
256 MiB without those, so it had the same fault with more data. Replaying chunks does not gain on the writes either. They hold the replaced
values too, and so come to 20 MB/s. The [pin](123-a-backlog-that-stays-full.md) was only for restores of under 3 s.

| option | why not, or why |
|---|---|
| Keep more of the leader's log, or count it without replaced values | It moves the limit from 3 s to 13 s at best. A restore of 4 GB at that speed takes minutes. |
| Pin the log for the whole restore | Writes stop once the backlog is full, until the restore ends. |
| Halve the rate of writes after each restore that fails to catch up | One follower with a bad link slows every client, for as long as it stays bad. |
| The follower buffers the stream | Its memory grows with the time taken, as the leader's would. |
| **The follower takes the stream, and keeps each key's last change** | Its memory grows with the keys written, and by about 100 bytes and the effects for each entry. Nobody waits. It works for learners too. |

Only the last was built. The others were judged by arithmetic.

Little of it is new. A log already held entries that were not yet applied, during the first restore. `store.Run` already reduced entries to each key's
last change, for replaying chunks. A run has every entry's position, so it can be applied to a state from the middle of it, and the checksum proves that both are of one history.

The follower's log obeys the usual rules, so it may acknowledge what it has synced. It gets no vote until the restore has ended. The one
change of timing is that a log which does not pass through the flushed tip is replaced when the leader is heard, and no longer when the restore ends.

## Measured

Three real processes, 1,000 keys of 50 KB that do not compress, overwritten at 10 MB/s. The follower is killed, and started 10 s later. One run each, on a busy machine.

| `--memory-bytes` | its link to the bucket | ready before | ready now | longest gap in the writes now |
|---|---|---|---|---|
| 1 GiB | 15 MB/s | not in 70 s | 11.3 s | 48 ms |
| 512 MiB | 15 MB/s | not in 70 s | 23.9 s | 32 ms |
| 1 GiB | 4 MB/s | not run | 34.9 s | 77 ms |

An earlier run of the same three took 10.6, 21.4 and 35.2 s. All three clusters had a gap of 417 ms, which we put down to the disk that they shared.
The run in the table had its disks in memory. We could not run 1753ed3 so, since its emulator cannot limit a link.

## What the simulation got back

[Two corrections](130-limits-in-the-simulation.md) had changed the simulation where they should have changed the system. Both are undone, and each of their causes has a story in
`test/sim/restore_test.go` that failed before.

- Seeds again draw values of 3 KB with chunks of 4 KB, where a restore is slower than the writes.
- They again draw such values with a window of 2 KB. With that forced, one seed in a thousand still failed: a stream carried one entry in a round trip.
  The oldest entry on its way no longer counts against the window, so there is room for two of any size. Seed 7292 then found the same of the
  local log, which took one such entry in a sync. It now takes two.
- The memory check again counts a process that has just started. That now drops the flushed part of its log from memory at once.

## Not mended

A node that still serves an old state, which is near the quota, has room for only `--recent-bytes` of changes. If more keys than that change during each restore,
it restores again and again, until the writes ease or it is restarted. A node whose link to the leader is slower than the writes does not catch up while they last.
