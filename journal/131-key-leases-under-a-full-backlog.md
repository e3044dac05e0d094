Renewals and expiries of key leases have a reserve beyond the backlog's limit. 2027-01-05, stands.

# Key leases go on while the backlog is full

## The problem

[The key leases' clock](21-key-lease-expiry.md) ran only while the leader took writes, so that no lease could expire while its holder was
unable to renew it. When clients write faster than the bucket takes it, each flush makes a little room, and the writes that wait fill it in
the same step. The leader then takes writes for a moment in each flush, and the clock all but stops. A dead client keeps its locks for as long as the load lasts.

The simulation found it as soon as it required abandoned leases to expire: in 3 of the first 2,200 seeds or so, a lease of 2 s outlived a minute in
a healthy cluster. With real nodes, a 500 kB/s link and a backlog of 2 MiB, a lease of 8 s had not expired after two minutes
(`go test ./test/faults -run KeyLeaseExpires`, with the reserve set to 0). With the reserve the whole test takes 12 s.

## Options

Only the last was built.

1. Call it intended. But promise 6 says that a lease does expire, and overload is when a scheduler most needs to know who is dead.
2. Let the clock run while the backlog is full, and change nothing else. A follower held its clients' renewals until it heard that the leader
   took writes, which under such a load it may never hear. Live clients would lose their leases. The planted mistake "a follower holds
   renewals back while the backlog is full" shows that.
3. Stop writes at seven eighths of the limit, and renewals at the limit. But one write may overshoot by a whole record, up to 256 MB, and so use up the reserve.
4. Count the reserve from the last entry that was admitted under the limit. Renewals, expiries and ticks of the clock may add an eighth of
   `--backlog-bytes` after it. When that is used up the clock stops, as before.

Followers now send renewals whether or not the leader takes writes. A leader that cannot renew answers that it is busy, as an older build does,
so no message has changed. Renewals wait out that answer by a timer of their own. With the writes' timer, one renewal sent just before a new leader
served would have delayed every write by 50 ms.

## What it costs

The backlog can be an eighth over its limit, and one expiry more. During a rolling upgrade, a follower of the older build still holds renewals back
while the backlog is full, and a new leader's clock no longer waits for it. Its clients get no confirmation in that time, so they are promised nothing.
