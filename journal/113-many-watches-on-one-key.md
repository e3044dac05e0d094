# Many watches on one key

Bound every plan, and move a client whose watches hold up the hub to replay. 2027-01-05. Stands.

One user with 100,000 watches on a key, writing to it, deposed the leader. I expected the hub's loop over them to be the cause. That only delays events. The memory pointed elsewhere: the
watchers' outbox filled, they went to replay, and a pass planned all the records in memory at once. A plan has 24 bytes for each pair of a change and a watcher, so a thousand revisions make 2.4 GB.
A transaction of many keys did the same inside the hub.

    go test ./test/abuse -v -full -run 'ManyWatches|Progress' [-binary OLDER]

| 100,000 watches, with users and without | at 1753ed3 | now |
|---|---|---|
| on one key and one stream | deposed in one run of two; 2.9 and 3.0 GB | the bystander's p99 10 and 11 ms; 0.7 and 0.6 GB |
| on one key and 1,000 streams | p99 0.5 and 3.4 s | 39 and 52 ms |
| on overlapping ranges, with transactions of 4,096 puts | no event within 5 s; deposed in one run of two | 84 and 57 ms |
| on different keys, with a flood of progress requests | median 55 ms, p99 522 ms | 1.6 ms and 5 ms |

**A plan stops** at 262,144 matches beyond one for each member. A single record with more is delivered one member at a time, and a member's events are listed only if its stream has room.
Matches count even if a filter or a future start discards them, since they cost the same to find.

**Keeping the hub for the others.** These were weighed on paper:

- A limit on one client's watches of a key. The benchmark has 3,000 from one address, and a proxy may bring 50,000.
- A second hub for heavy streams. It isolates best, but a stream would have to change hubs while its tasks were in flight, and all of a proxy's users would go with it.
- Shedding. Chosen, because moving a watcher between the hub and replay already exists and is already tested. When one turn of the hub passes 262,144 matches, each client with over 1,024 in the next revision has
  those watchers released. They come back as tasks, between which the hub serves new revisions. One revision with a crowd never causes it, however large the crowd.

Its cost is that the attacker's watchers return, so the others see a wait of some tens of milliseconds again and again. That is the second row.

**Progress requests** looked at each of the stream's watches, and so did each watcher that was placed while a request waited. A stream now counts its watchers that lag, and lists those that start in the future.

**A watcher that joins** had what it missed encoded before anyone asked whether its outbox had room, and for each watcher anew. The hub now looks first, and leaves more than 1 MiB to replay.

The hub's own benchmark is unchanged: a p99 of 676 and 764 µs before, and 559 and 611 µs after. Its storm took 3.4 and 3.9 s before, and 4.0 and 3.0 s after.

    go test ./internal/watch -run - -bench 'Steady|Storm' -cpu 4 -benchtime 1x

**Left open.** Each stream takes one whole revision however full the outboxes are, at 8 bytes for each event. So 100,000 streams that never read, all on a prefix in which one transaction changes 16,000 keys, could hold
13 GB. I did not try it. ([Page 156](156-streams-that-never-read.md) did, and closes it.) Without authentication, a bystander on the attacker's address who watches the attacker's keys is shed with it.
