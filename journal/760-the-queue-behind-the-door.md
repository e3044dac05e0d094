# The queue behind the door

Decision: a write counts towards an overload until its response can be sent; a put is refused from its first bytes; a reader that refuses gets long turns. 2027-01-08. Stands, and adds to [670](670-a-door-for-overload.md).

## The problem

Offered twice its capacity of the fleet's writes, a cluster confirmed about half of that capacity, at a p99 of 20 s. A log of each door, ten times a second, showed a queue that no door counted.
The leader's readers fell up to 25 MB behind, and a trace had them waiting to run for nearly all their time. A client's window updates stood behind those bytes, so responses had no room.
A failed compare returns a value of 4 KB, so few fill a window. Once they were counted, one node had 6,136 waiting, beside 579 writes under way. Each of those has a goroutine, and a reader gives way to goroutines.

## What changed

1. **Responses that wait are part of the queue.** They take no place from other clients, and count for 5 s at most. Without that bound, a paused client with 6,000 would have kept the door narrow for every other heavy one.
   **A put of any size is refused from its first bytes**, with no goroutine. At a proxy, one of over 16 KB used to pass the door uncounted, and so did one whose data came 100 ms after its headers.
2. **A reader has long turns for a second after a refusal.** And whether it has emptied its socket is now seen beneath TLS. Above that, every read seemed to, since TLS yields one record at a time.
   So a reader never counted as behind, and paused for 5 ms after each 16 KB that it refused. We found that by reading. A test shows it, but the benchmark has no overload with TLS.

## The figures

The fleet's writes for 12 s, old and new by turns, on a machine of 32 cores that ran the three clients side by side. The nodes had two cores each for gRPC's client, and one for the others, whose data was in memory if that had room.

    go run ./bench overload --clients plain --cores 2 --scale 0.5 --tasks 12 --warm-up 2s --calm 6s --duration 12s --cairn-flag=--memory-bytes=4GiB
    go run ./bench overload --clients proxy,package --cores 1 --scale 0.25 --tasks 12 --warm-up 2s --calm 6s --duration 12s --cairn-flag=--memory-bytes=4GiB

A cell is the share confirmed; a refusal's p99; and when all was well again. "No" is not within the 6 s of calm. "Cut off" is a run that had not ended after 60 s, where 45 are usual.
The host withheld processor time unevenly, so the old build's second run and both first ones say little.

| build; share of processor time withheld | gRPC's client | through a proxy | package `client` |
|---|---|---|---|
| old; 17% | 86%; 2.8 s; 2.75 s | 93%; 0.4 s; 4.25 s, but offered only 1.2 times | cut off |
| old; 9% | 53%; 5.3 s; no, with a takeover | cut off | cut off |
| old; 4% | 48%; 1.2 s; no | 59%; 0.5 s; no | cut off |
| new; 27% | **64%; 6.8 s**; 5 s, and the generator lagged by 6.6 s | **cut off**, with next to nothing confirmed for 15 s | 115%; **4.7 s**; 2.75 s |
| new; 0% | 107%; 0.5 s; 1 s | 93%; 0.4 s; **no** | 95%; **4.8 s; 5.5 s** |
| new; 1% | 120%; 0.8 s; 0.5 s | **cut off** before the overload: see below | 92%; **4.7 s**; 2.75 s |

In the last two the capacities were 15,000, 10,500 and 10,100 a second, and no run of the new build that gave figures had a takeover. With gRPC's client no call timed out, where 50,000 and 97,000 had. A confirmation's p99 was 1.5 and 1.7 s,
and the slowest refusal took 0.7 and 1.2 s. A share can pass 100%, perhaps because the closed loop that measures the capacity leaves the nodes idle at times.

Each change by itself, with gRPC's client and a core for each node, on a shared machine whose load went from 17 to 94:

| build | confirmed | a refusal's p99 | calls that timed out |
|---|---|---|---|
| old | 87%, 85%, 78% | 0.7, 0.5, 1.5 s | 15,904, 2,289, 13,982 |
| with 1 | 112%, 63%, 74% | 0.4, 1.3, 1.2 s | 0, 1,055, 390 |
| with 1 and 2 | 105%, 36%, 101% | 0.2, 3.1, 1.0 s | 0, 8,813, 1 |

In the three low runs the generator got 1.4 to 1.9 cores, where it has 2.7 otherwise. So these do not separate 2 from the noise.

Heartbeats had one run each of the new build, with three nodes on one core of that machine. Through a proxy 119% were confirmed, a refusal's p99 was 0.4 s, and all was well after 0.25 s.
With gRPC's client it was 81%, 3.7 s and 2.25 s, and the generator itself lagged by up to 3 s.

## What it costs

`bench calls`, three times each by turns, on four cores of the shared machine. No window changed, so we expect no cost on a slow link. That was not measured, since the kernel had no `netem`.

| | old | new |
|---|---|---|
| a put alone, ms | 1.79, 2.12, 1.88 | 1.81, 2.01, 1.64 |
| puts a second | 15,000, 12,700, 13,500 | 16,700, 15,600, 14,600 |
| through a proxy | 20,000, 13,800, 15,000 | 14,800, 15,600, 19,900 |
| with TLS and users | 15,000, 14,000, 16,000; again 14,600, 17,300, 22,700 | 12,200, 12,900, 13,900; again 13,000, 18,900, 17,200 |
| puts of 1 MB a second | 96, 147, 70 | 161, 132, 120 |
| through a proxy | 141, 105, 119 | 135, 153, 142 |

TLS seemed slower, so it got nine pairs in all. The last three were 10,200, 17,100 and 11,500 against 14,600, 17,300 and 13,600. The medians of nine are 15,000 and 13,900, which such noise cannot tell apart.

## Wrong guesses

- That a refusal's bytes were the cost, and so a smaller window the cure. By the profile, the readers took 15% of the processor in an overload, and 13% at capacity. Not built. It may still matter where the link is the limit.
- That a call could be refused at its headers. Those do not say whether a transaction writes.
- That the door's allowance for the time of a commit feeds on its own queue. The log had the limit back at 500 to 1,000 within two seconds.

## What is left

- **The first three seconds.** Each node lets 5,000 writes wait before it refuses any, since that may be a heavy client's turn. Compares go stale meanwhile, and the rate dips to 50 to 85%.
  On a cluster of 3,500 writes a second that queue is 4 s long, and 78 to 80% were confirmed with change 1 alone.
- **Watchers behind a proxy** fell 10 to 14 s behind, and were not current 6 s after the overload. They share one connection to each node with the responses. In one run a node had 1,282 in replay, and they needed about 10 s.
  Holding writes back for them would let a slow watcher stall everyone.
- **One wait has no known cause.** In the last run, after the closed loop and before any overload, the generator waited some 15 s for watchers behind the proxy, with no write under way. They did catch up. Twenty-one more closed loops did not show it: all ended within 1.8 s. We do not know whether the old build does the same.
- **Package `client` refuses nothing.** Its guide promises that it waits, so the excess fails at the caller's deadline, here 4 s, and keeps the cluster busy until then. In the two good runs about 650 calls ended with an unknown outcome.
  On the cluster of 3,500 a second, copies timed out in the first queue and were repeated, and 58% were confirmed with change 1 alone.
- **A client or proxy that itself lacks processor time** still collapses, as the run at 27% shows.
