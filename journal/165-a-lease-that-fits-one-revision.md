A put is refused if its key lease could then not expire at one revision. 2027-01-05. Stands.

# A lease that fits one revision

One revision may delete 256 MiB. A key lease could hold more, and its expiry cannot be refused, so it went in several revisions and a
reader could see half of it. `TestNodesKilledWithReallyFullDisksKeepEveryPromise` found that at `-full`, with a lease of 400 MB. We
then reworded promise 6 to allow it. That was the wrong mend, and the promise is back as it was.

## The options

- **Lift the bound.** It is what etcd does. But a record holds the values that it replaced, and every node builds it in memory, so one
  expiry could be as large as the store. The keys alone have a bound too, 47 MiB, which is what a peer's frame carries. Lifting the first
  bound would leave the same bug behind the second, at about 800,000 keys of 50 bytes.
- **Refuse the put.** The state keeps, for each lease that has keys, the size of the entry that would delete them. A transaction that would
  leave one too large is refused, and nothing else has to know. We chose this.

The check counts what the whole transaction leaves, so a full lease's keys can still be replaced, and one can be moved in while another
is moved out. The sizes follow from the keys, so no format holds them. The mark of a half-expired lease, and the refusal of a large
revocation, are gone.

An etcd snapshot can hold a larger lease. `cairn import` refuses it and names the lease.
