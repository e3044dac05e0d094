# One machine, with the benchmark's own watch client

These runs were made before 2027-01-05, when the leader timeout was 500 ms. To repeat them, add `--stock-client=false` to their
commands. [performance.md](run-2027-01-05-against-etcd.md) has the present figures.

## Against etcd

Medians of three runs at commit `5ce740a`. Cairn is ahead in every row, and reaches three of its seven goals.

| | Cairn | etcd 3.7.4 | ratio | goal | met? |
|---|---|---|---|---|---|
| steady p99, write to last watcher | 5.63 ms | 34.4 ms | 0.16 | a quarter or less | yes |
| the same, against the floor | 5.63 ms | | | within twice the floor plus one append: 19 ms | yes |
| p99 in the 10 s after the leader is killed | 128 ms | 4,089 ms | 0.03 | a tenth or less | yes |
| most writes a second, all watchers attached | 30,900 | 7,300 | 4.2 | 5 times or more | **no** |
| CPU of the three nodes at steady peak | 4.36 cores | 7.64 cores | 0.57 | a third or less | **no** |
| confirm p99 in a burst of contention and big lists | 7.19 ms | 30.8 ms | 0.23 | a tenth or less | **no** |
| loading the 4 GB | 13.8 s | 41.3 s | 0.33 | a quarter or less | **no** |

- **The floor** is a relay with no log and no replicas, on the stock gRPC server. Its p99, 9.0 ms, is *worse* than Cairn's,
  which [serves a broadcast gently](../03-the-slowest-writes.md#later-stage-by-stage). The best that we have ever seen of it,
  2.9 ms, would allow 7 ms: two runs of three are within that. Cairn's median is three times the relay's.
- **Across a kill** the p99 is the gap less about 80 ms, and the gap is one put to the bucket, or two if the dead leader had
  one in flight. These three gaps were long ones. Five other full-size kills on quiet machines, two of this code and three
  at `cd93610`, gave 14, 18, 28, 46 and 54 ms. Six while we worked on it, mostly on a busy host, gave 14 to 201.
- **Most writes.** The nodes level off at about 17 cores and the generator at 9, with all 32 shared. The relay
  reached 27,100 a quarter of an hour later on another such machine, and 31,400 earlier, so the benchmark is at its own limit too.
- **CPU.** A third of etcd's is 2.5 cores, and the relay, one process, already takes 1.7. Most of the rest is system calls
  and waking threads, for three syncs and six messages between nodes in each write.
- **The burst** barely disturbs Cairn, whose calm confirm p99 is 5.1 ms. A tenth of etcd's would be 3 ms, which is below that.
  In our earlier comparison etcd took 124 ms.
- **Loading.** The goal is 10.3 s. The disk is no excuse: it syncs about 1.6 GB/s, so three logs need 7.6 s.
  See [journal/35](../35-loading.md).
- **Memory is a loss:** 6.6 GB a node against etcd's 3.6 GB and the page cache, since Cairn holds every live value in its heap.
- **With gRPC's own client** for the watchers, as etcd's Go client has it (`--stock-client`, one run of 20 s each), the p99 was
  12.0 ms against 60.2, on 5.0 cores against 10.6.
- **etcd's figure across a kill depends on the client.** etcd drops proposals that were on their way to the dead
  leader, so they wait for `--attempt-timeout`, here 2 s. Another generator measured 12-17 s
  ([journal/52](../52-what-the-benchmark-assumes.md)).

![p99 over time, through the leader's death](../charts/failover.svg)

![p99 against the writes offered](../charts/load.svg)

## Through each fault

The longest gap between confirmed writes, in ms, over ten rounds of each: 3,000 writes a second on a quarter of the keys and
watchers. The last column is for the three seconds or so that the fault lasts.

| | median | best | worst | goal | met? | median p99 to the last watcher |
|---|---|---|---|---|---|---|
| leader killed | 124 | 81 | 227 | 400 | yes | 113 |
| leader paused | 637 | 566 | 742 | 1,000 | yes | 3,110 |
| leader wholly cut off | 611 | 577 | 806 | 1,000 | yes | 3,070 |
| leader cut from its followers only | 661 | 472 | 843 | 2,500 | yes | 3,130 |
| leader killed while puts take 2 s | 1,354 | 1,183 | 2,151 | 5,000 | yes | 1,410 |
| follower killed | 7 | 5 | 12 | 50 | yes | 10 |
| follower paused | 11 | 7 | 30 | 50 | yes | 2,030 |

- **The gap is the cluster's, not each client's.** Watchers on a node that is paused or cut off were held up for about as
  long as the fault lasted, 3 s: hence the last column. A request sent there waits out its 2 s timeout.
- A killed *process* is noticed in a few milliseconds, by [its deathwatch](../09-the-deathwatch.md). A dead
  *machine* is like a leader that is wholly cut off.
- The gap can be shorter than a 2 s put. The emulator applies a put half way through its delay, and reads stay quick.
- There was no needless takeover in the 70 rounds, nor, with earlier code, in
  [30 minutes on a busy machine](../04-a-leaders-death.md#no-needless-takeovers).

## Every run

In the order that they ran, with the median in bold. No run gave a wrong answer.

| | Cairn | etcd 3.7.4 | relay |
|---|---|---|---|
| write to last watcher, p50, ms | **2.52** / 2.71 / 2.20 | 6.76 / **5.88** / 5.15 | 0.88 / **0.86** / 0.82 |
| … p99 | **5.63** / 8.85 / 4.85 | 30.7 / **34.4** / 56.4 | **9.00** / 11.8 / 8.32 |
| … p99.9 | 9.04 / 41.9 / **10.5** | 43.0 / **57.1** / 104 | **18.9** / 22.4 / 18.3 |
| … max | 209 / 217 / **211** | **220** / 218 / 220 | 217 / **213** / 213 |
| confirm p50, ms | **2.22** / 2.37 / 1.95 | 5.87 / **5.27** / 4.62 | 0.83 / **0.82** / 0.77 |
| … p99 | **5.07** / 7.47 / 4.43 | 27.1 / **30.6** / 44.7 | **8.74** / 11.1 / 7.96 |
| linearizable read p50, ms | **1.21** / 1.28 / 1.07 | 5.51 / **4.89** / 4.24 | 0.69 / **0.69** / 0.64 |
| … p99 | **2.81** / 3.22 / 2.60 | 27.4 / **33.4** / 63.8 | 7.42 / 10.4 / **7.52** |
| generator's lag p99, ms | **0.78** / 0.87 / 0.66 | 3.02 / 2.94 / **2.96** | 1.01 / **0.94** / 0.81 |
| across the kill: p99, ms | 141 / 108 / **128** | 4,359 / **4,089** / 4,040 |  |
| … max | 250 / 227 / **241** | 5,923 / 5,068 / **5,312** |  |
| … longest gap | 214 / 193 / **207** | **1,254** / 1,193 / 1,321 |  |
| most writes a second | 25,635 / **30,933** / 33,474 | 6,071 / 7,567 / **7,296** |  |
| in the burst: confirm p99, ms | **7.19** / 17.3 / 5.89 | 62.5 / **30.8** / 30.2 |  |
| … the burst's own transactions | **7.74** / 17.1 / 5.81 | 61.6 / 29.8 / **29.9** |  |
| loading, s | **13.8** / 15.0 / 12.9 | 65.0 / 40.2 / **41.3** | 6.04 / 6.18 / **6.05** |
| CPU of all nodes, cores | **4.36** / 4.39 / 4.04 | 8.00 / **7.64** / 7.17 | 1.81 / **1.70** / 1.69 |
| memory of the largest node, GB | 6.67 / 6.54 / **6.59** | 3.56 / **3.57** / 3.58 | 8.73 / 7.67 / **8.52** |
| disk of the largest node, GB | **0.22** / 0.24 / 0.22 | 5.78 / **5.84** / 5.84 |  |
| in the bucket, GB | 3.53 / **3.58** / 3.65 |  |  |

The maximum near 210 ms is every system's, and comes only with our generator's own watch client. We have not found its cause.

### Since v0.1.0

Medians of three. The first two columns were measured some hours before the last, on another machine of the same kind, where
etcd too was slower: 56.9 ms steady, and 6,120 writes a second. Their runs are in this page as of `8aa8927`.

| | v0.1.0 | `60d6b93` | `5ce740a` |
|---|---|---|---|
| steady p50, ms | 3.06 | 2.97 | 2.52 |
| steady p99, ms | 12.1 | 8.35 | 5.63 |
| p99 across a kill, ms | 980 | 150 | 128 |
| most writes a second | | 22,300 | 30,900 |
| CPU, cores | 5.50 | 5.14 | 4.36 |
| loading, s | 21.8 | 16.0 | 13.8 |
| memory, GB | 6.53 | 6.60 | 6.59 |

## How it was measured

A virtual machine with 32 AMD EPYC cores, 125 GiB, Linux 6.18 and Go 1.26.8 ran the generator, the emulator with its
defaults, and three nodes that sync to one disk. One synced, replicated append took 0.37 ms, and 0.58 ms at p99. Nothing
else ran on it, but its host had other tenants: its cores waited for the host's for up to 2% of the time that they ran. The systems took turns, on fresh data, three times over:

```sh
go run ./bench compare --systems cairn --rows steady,burst,most,kill --step 4s --json cairn.json
go run ./bench compare --systems etcd --rows steady,burst,most,kill --step 4s --json etcd.json
go run ./bench compare --systems relay --rows steady
go run ./bench plot journal/charts/compare.json --out journal/charts
```

The faults ran as two clusters side by side, with seeds 1 to 3, for 3, 3 and 4 rounds. The second has proxies between its nodes.

```sh
flags="--scale 0.25 --rate 3000 --calm 0s --rounds 3 --seed 1"
go run ./bench failover $flags --faults kill,pause,follower-kill,follower-pause &
go run ./bench failover $flags --faults cut-off,cut-from-followers,kill-slow-puts
```

The steady figures are for 30 s. "Most writes" is the best step of 4 s whose p99 stayed under 500 ms, which says nothing
of an hour at that rate. The figures, rounded and with only the kills' timelines, are in
[compare.json](../charts/compare.json) and [faults.json](../charts/faults.json).

Trade-offs that were built and measured: [small tails in the head](../05-tails-in-the-head.md),
[a synced log or a quorum in memory](../06-synced-or-in-memory.md),
[the bytes between nodes](../07-bytes-between-nodes.md), and [gRPC's server or our own](../08-our-own-transport.md).
