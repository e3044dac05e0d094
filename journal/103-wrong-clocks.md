Decision: history ages by the cluster's own count of time, and `restore --time` believes a stamp only if it fits among the others. 2027-01-05. Stands.

# Wrong wall clocks

`go test ./test/recovery -run 'Jump|HoursAhead' -clocks` builds nodes whose `time.Now` can be five hours ahead. On the build before:

- After a jump of 3 s, all seven later times restored revision 3, where revisions 4 to 10 were right. The restore stopped at the
  first stamp past the time.
- A leader that started five hours ahead compacted history that was a few seconds old. We had guarded only against a jump while
  a process runs.

## Retention

Any rule that compares a stamp with a wall clock fails when either is wrong, and a new leader cannot tell a wrong clock from a long
outage. The bucket's clock would be a third opinion, but on one machine it jumps with the others.

Each entry already has a second stamp, the [clock of the key leases](21-key-lease-expiry.md), which never runs ahead of real time.
Retention and the restore period now go by that alone. Stamps in the future cannot hold history for ever either. History no longer
ages while the cluster is down, and a failover forgets the time since the last entry. Both only keep it longer.

The head and the indexes do not carry that stamp, and adding it would have meant a new format. The keeper finds it by a binary search
over the chunks, reading a footer and one block at each step, twenty times in a retention period.

## Restoring to a time

We first meant to take the last entry stamped at or before the time. That mends a jump ahead, but after a jump back it picks too late a
revision, which may include the very mistake that is being undone. So there are two defences.

- A running node stamps by a clock that ignores a jump in either direction until it has lasted a minute. The price is a minute of
  wrong stamps after a wrong clock has been corrected.
- The restore believes the longest series of chunks whose stamps never go back. It bounds the entries between two of them by the
  key leases' clock. With the older build writing the stamps, and this one restoring, every time in the test was exact.

Across a change of leader the bounds are not exact, since time without a leader is not counted. The command then warns. A clock that is
wrong but keeps the stamps in order cannot be noticed at all.
