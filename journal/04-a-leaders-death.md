# A leader's death: the kernel was hiding it for 400 ms

## The problem

With a small data set, killing the leader stopped writes for about 240 ms: one put, as designed. At full size the gap
was 620-840 ms. We first blamed a busy machine, then a stale copy of the head.

The clue came from the small case. Its shortest gap in 120 kills was 89 ms, though the bucket's quickest put is 50 ms,
so something took 40 ms before the takeover began. If that grew with the heap, it was not ours.

Linux frees a killed process's memory *before* it closes its files. Until then its sockets are open and silent, and
followers, writers and watchers cannot tell it from a slow one. A program that only fills 6 GB and holds a socket shows
it (three runs each):

| heap | from `kill -9` to the peer's end of file | one collection |
|---|---|---|
| 4 KB pages | 354, 430, 476 ms | 121-158 ms |
| 2 MB pages | 27, 30, 36 ms | 45-57 ms |

So at full size the broken stream came no sooner than the 500 ms timeout.

## Options

| | |
|---|---|
| A shorter timeout | Helps followers, but not the clients attached to the dead node, and invites needless takeovers. |
| A second process that shares the file table and shuts the sockets when the first dies | Would gain the last 30 ms too. It needs a raw `clone` under Go's runtime, and fails if both are killed. Not built; but see [the deathwatch](09-the-deathwatch.md). |
| Huge pages for the heap | Chosen (cdb92bb). |

Many systems give huge pages to everyone. Others, this one among them, give them only on request, and Go neither asks
nor lets a program say where its heap goes. Once the heap passes 64 MB, the governor therefore allocates address space
that it never touches, marks it, and frees it; the runtime grows into it from then on.

Full size, alternating runs, p99 from a write being due to its last watcher over the 10 s after the kill:

    go run ./bench compare --systems cairn --rows steady,kill

| | p99 across the kill | longest gap | steady p99 | peak memory |
|---|---|---|---|---|
| small pages | 635, 738, 622 ms | 617, 669, 625 ms | 17.9, 11.6, 13.1 ms | 6.4-6.5 GB |
| huge pages | 134, 153, 160 ms | 211, 181, 207 ms | 12.6, 13.1, 8.7 ms | 6.5 GB |

The machine's host was busy in all six runs, hence the steady figures. We expected collections to become three times
quicker as well, as in the small program. In a node they did not.

The cost: the first touch of a huge page that the hypervisor has yet to back took about 4 ms, once, where small pages
spread the same wait thinly. `GODEBUG=disablethp=1` turns it off.

## Then the put

What remains is one put of 50-300 ms, and a read and a second put if the dead leader's last one was in flight. The
protocol already allows repeating a put's bytes, so a candidate can send several copies at once and go on with the
first answer. Forty kills each, with a small data set:

    go run ./bench failover --faults kill --rounds 40 --calm 0s --scale 0.01 --rate 500

| copies of the put, and of the reads beside it | median gap | mean | worst |
|---|---|---|---|
| 1 | 243 ms | 231 ms | 506 ms |
| 3 | 162 ms | 171 ms | 319 ms |
| 5 | 151 ms | 168 ms | 477 ms |

Three it is. The emulator draws each request's latency independently, and evenly. A real bucket's is more skewed and
may be correlated, so the gain there will differ; the cost is two puts for each takeover.

## No needless takeovers

We kept the timeout at 500 ms. Thirty minutes at 3,000 writes a second (a tenth of the keys), on a machine whose load
average went from 17 to 160 on 32 cores, had no takeover, though one gap between confirmations reached 475 ms:

    go run ./bench failover --calm 30m --faults kill --rounds 1 --scale 0.1 --rate 3000

## Left alone

With only two voters, a leader that goes silent (rather than having its port refuse) is replaced after about 7 s. One
seal is then enough, so the survivor cannot tell a dead leader from its own isolation, and waits long enough for a live
one to drop it. ([Since cut to 4 s](87-a-node-that-is-cut-off.md).)
