# Costly requests take turns

Bound what one transaction can cost, and have each client's costly requests wait behind its own, on the node that it asked. 2027-01-05. Stands.

A leader decides one request at a time, and gives its line a millisecond in each step. But it cannot stop in the middle of a request, and its line knew nothing of clients.
The attacker here is a user held to one prefix. The bystander is another, who times each write to its event. The machine was busy with other work.

    go test ./test/abuse -v -full -run 'ManyPuts|LargeValues|Lease|PassOver' [-binary OLDER]

| attack | before | after |
|---|---|---|
| 16 at a time of 74,088 puts | the bystander's median 1.9 s | refused; p99 12 ms |
| 200 at a time of 8,000 puts | the bystander got `too many requests` | p99 43 ms |
| 4,000 at a time of 128 puts | p99 1.5 s | p99 71 ms |
| 30,000 at a time of 24 puts * | `too many requests` | p99 212 ms |
| `ignore_value` on 30 values of 1.5 MB | three takeovers in 6 s; 5.7 GB | refused; p99 7 ms |
| `ignore_value` on one such value, 200 at a time | median 608 ms | median 25 ms |
| single puts on a lease that has 409,600 keys | deposed | p99 17 ms |
| seven compares over 204,800 keys, 2,000 at a time | `too many requests` | p99 85 ms |
| filtered reads of 204,800 keys, 2,000 at a time | p99 236 ms | p99 19 ms |
| the same at an old revision * | p99 429 ms | p99 72 ms |
| an election's leader among those keys * | p99 262 ms | p99 4 ms |
| listing a lease's 204,800 keys * | the leader passed 6 GiB | 3.2 GB; p99 149 ms |

"Before" is 1753ed3, except in the rows marked *, which were thought of later and ran against the first version of this work (e970ee6).

**Bounds on one request.** etcd allows 128 operations in each list, less those around it, so three levels of 42 hold 74,088. The bound on all of them is 16,384, which leaves room for
64 transactions of 64. `ignore_value` copies the old value into the entry, so 30 keys made an entry of 45 MB. It may now copy 8 MiB. The leader decides that, and the node that builds the
response does not check it, so an older leader's verdict can still be answered. A compare of values counts for its length in the bound on keys passed over.

**The lease was not in the report.** A put on a lease needs write permission on all the lease's keys, and the leader looked at each. It now looks at one key in each permitted range.

**Bounds are not enough**, as the second and third rows show: a line of requests that are each allowed does the same harm. The options, weighed on paper:

- Fair queuing in the leader's line. It would need each request's client on the wire, and a change to the pure core and the simulation, and would still let the line fill.
- A rate for each client. Any number would be wrong for some loader.
- A bound on the work that a client has under way, kept by the node that it asked. Chosen. It adapts to the leader's speed, and changes no format. A client that uses every node gets that much on each.

**Cheap writes pass no queue.** A queue is first in, first out, and [page 57](57-overload.md) found that under overload this makes every compare-and-set stale. They are only counted, and refused at two thirds
of the replica's own line. At first a write of up to 32 operations was cheap, which left the bystander a p99 of 1.4 s in the fourth row. It is now 8. With 30,000 writes of 8 puts at a time the p99 is 128 ms.

**Reads** have queues too, since a thousand busy goroutines starve the leader's. Reads of the past have their own, so that a bucket that is down holds up no other read. So do renewals of key leases, which must not wait for writes.

**The cost to the main job** is below what the benchmark can show on a busy machine: 36 to 40 µs before and 39 to 47 µs after without a token, 44 to 51 µs and 41 to 56 µs with one, and no more allocations. In a profile the new code has about 0.6%.

    go test ./internal/server/etcdapi -run - -bench CompareAndSet -cpu 1 -benchmem

Honest heavy clients did not notice. In two runs each, by turns, the benchmark's steady p99 was 5.3 and 14.6 ms before and 6.5 and 5.9 ms after. Its contended transactions of 32 keys, which now pass a queue, had 7.4 and 14.6 ms
before and 5.9 and 6.4 ms after. The later build has other changes too. An earlier pair of runs showed loading twice as slow, but I was running attacks beside it, and it did not happen again.

    go run ./bench compare --systems cairn --scale 0.2 --rate 3000 --rows steady,burst --warm-up 2s --duration 8s
