# Limits on tenants

Decision: the leader judges sizes exactly, rates are kept at the node that a client asks, and a full store has a reserve beyond its quota. 2027-01-10.
[The manual](../docs/operate/tenants.md) says what holds.

## The problem

One tenant filled a quota of 300 MB in six seconds, and a scheduler could then not even campaign. Another rewrote one key of 512 KiB faster than the bucket's link carried it.
The only brake was to revoke a role, which cuts off a whole tenant.

## What a prefix holds

States are immutable, and there is one for each entry. So the sums must be cheap to change, and a new limit on millions of keys must not stop the log while they are counted.

| option | why not |
|---|---|
| Bytes in each node of the keys' tree | Replacing a value copies no path today. Every write would pay, with no limit set. |
| Count when the limit is applied | 3,000,000 keys take over a second on every node. |
| Count beside the steps, and patch the sum in | It needs a goroutine and a cell that states share, and the nodes differ meanwhile. |
| **A cursor in the limit, which the leader moves on by an entry for each 4,096 keys** | Chosen. |

The sum is then always that of the keys before the cursor. That holds entry by entry, after a run of entries and after a snapshot, with no special case for any.
Setting a limit on 3,000,000 keys took 1.5 s. A writer at 500 a second had a p99 of 29 ms and a worst of 60 ms in the four seconds around it, against 7 and 16 ms (one run).

A copy of all sums for each write would be 1.6 KB with a hundred limits. A table is instead one difference of 48 bytes from the last, and every 32nd adds them up.

## Rates

| option | why not |
|---|---|
| At the leader | It is exact, but the bytes have crossed the link by then, and reads never get there. |
| Each node has its share of the rate | A client with one connection gets a third of what it was promised. |
| Nodes ask each other what they have spent | A node that has been idle knows of no debt, so a lister that takes them in turn gets the rate from each. |
| **Each node has the whole rate, and tells the others what it spends** | Chosen. An idle cluster sends nothing, and any node can report the cluster's use. |

A call goes while there is no debt, and pays afterwards. So a read's size need not be guessed, and a write that is larger than a second's worth still passes.

Each bound is separate, and one with `--for` remembers the lasting one beneath it. Otherwise a throttle for ten minutes would have taken a tenant's budget with it.
The end is by the wall clock and not by the leases' clock, so that a restored cluster does not serve out the rest of an old throttle.

### Wrong guesses

- **That a slowed write could simply wait at its node.** Behind a proxy it kept its room in the proxy's window. Beside 16 writers of 512 KiB, a neighbour's p99 was 783 ms, and 3 ms without the proxy.
  A node now refuses such a put at once, and the proxy waits outside its window and sends it again. The neighbour's p99 is 12 ms. Telling the proxy in a header would save the copies, but its client for gRPC reads no headers.
- **That paying afterwards lets one list too many through.** All that began before the first had ended went through: eight of 41 MB at a rate of 40 MB, and then nothing for eight seconds. Lists now begin one at a time.
- **That it is enough to tell what was spent.** A node that has missed some news has less debt than the others for ever, and takes the whole rate. So the news has the debt too. But a node that is starved spends nothing, and so sent no news: it got 34 writes of 1,000. It now also tells when a call waits.
- **That a refused repeat was settled well enough.** It was never told a lie, but if its first copy had been applied, it got only the revision. It now gets the response.

## The reserve

It lies beyond the quota, since room that was taken out of the quota would have shrunk every existing store. A bound of "the quota and a sixteenth" fails, because the write that fills a store is let in whole, and may be larger than that.
So the state counts the bytes of places in locks and elections, and a reserved prefix has its own sum. Any small key on a lease was considered too. Kubernetes' events would have used that up before the store was full.

Nothing records who granted a lease, so one client can use up the reserve for leases and places. A prefix's reserve is safe from that.

## The incidents

Three nodes on eight cores, a bucket with a link of 25 MB/s, and a neighbour that writes 50 small values a second. One run each. No write of the neighbour's failed.

| offender | limit | its use | the neighbour's p99 | through a proxy |
|---|---|---|---|---|
| 16 writers of one key of 512 KiB | 2 MB/s | 2.1 MB/s | 7 ms | 12 ms |
| 256 writers of one small key | 200/s | 197/s | 16 ms | 16 ms, and 19 ms with 3,000 |
| 8 listers of 41 MB | 40 MB/s | 42 MB/s | 18 ms | 37 ms |
| 8 writers that fill the store | 100 MB | 100 MB | 11 ms | |

## What it costs

Three nodes took small puts from 256 writers, each put under one of a hundred prefixes. Those had no limits, and then all five, in six alternating pairs of five seconds.
The nodes' processor time for a write was 94.3 µs without and 97.1 µs with, or 3% more. Single pairs ranged from 7% less to 10% more, so that figure says little.

Profiles of the three nodes under that load say more. Every put there changes a size and falls under two rates, which is the worst case.

| build | the limits' share of the nodes' processor time |
|---|---|
| a binary search of the limits themselves | about 4%, from a short profile on a busy machine |
| a search of eight bytes of each prefix, beyond what all share | 3.04% |
| the same, with an account's busy fields in one line of the cache | 3.02% and 3.21%, so it was not kept |

The goal was under 3%, and this is just at it. The sums take 1.35%, the rates 1.07%, the leader's check 0.34%, and the news the rest. Much of it is misses of the cache.
With no limit set, a write pays for a few tests of a pointer, and a key on a lease for the test of whether it is a place. That was not measured.
