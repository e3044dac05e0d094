# Earlier checks

These are of commits up to de2a8f9, and say what was known then. [Later checks](run-2027-01-05-last-round-checks.md) have their own page.

## The simulation

At ed69fd6 the usual seeds passed, and so did all but one of seeds 2,000,001 to 2,080,000. **Seed 2005040 found a needless takeover**, though no
wrong answer: when a relay falls silent while nothing is written, its learners lost the leader, and with two voters that could depose it.
An idle learner now gets its heartbeats directly. With that change `go test ./test/sim`, seeds 2,000,001 to 2,050,000 and the relayed mix at
`-full` passed. The other stories, in which nothing is relayed, were not run again.

Seeds 1 to 1,000,000 all passed at bfd5216, and again at 3a5f33f, before there were relays or a line of waiting writes. That takes about seven core-hours, and was split
over two dozen machines with `-first`:

```
go test ./test/sim -run '^TestSeeds$' -timeout 0 -first 1 -seeds 1000000
```

## The stories at full size

Someone who had written none of the product listed the promises of these documents, and ran the stories with `-full`.

**[The latest check](run-2027-01-05-values-check.md), after large values left the heap, was not complete, and not clean.** Two stories failed at `-full`, because watchers that wanted
previous values got only 25 to 47 revisions a second: in one the caches of values were being destroyed, and in the other a node had restarted without its own. Each led to a fix.
After the last fix five stories ran once each at `-full`, and passed, with 906,464 confirmed writes: those two, the mixes on three and five nodes, and the mix through the proxy and package `client`.
The small stories passed with `-cold` before that fix, and the upgrades were not run. No record shows a wrong answer or a lost write. Two things are **not mended**:

- The mix on three nodes took 130 s to end after its last fault, twice as long as the other mixes or more, and we do not know why.
- The story of the full disks [failed twice in CI](run-2027-01-05-values-check.md#a-failure-in-ci) under the race detector, once after the last fix. The followers lost their leader
  while the bucket was down, and nobody can take over until it returns.

**[The check before it](run-2027-01-05-promise-check.md) was not complete, and not clean.** It had time for only some of the stories at `-full`, on a
crowded machine, and three of them failed. One found a bug, now fixed, by which the proxy could pass on a deposed node's refusal of a watch.
In another a key lease of 400 MB expired over two revisions. No lease can now grow so large, and that story has since passed at `-full`.
The third is not mended: a watcher behind the proxy fell two minutes behind. It found no lost write, stale read or missed event.

The earlier checks were made before there was a proxy, a quota or a memory budget:

| commit | what ran | outcome |
|---|---|---|
| ed69fd6 | All 29 stories, with the five mixes on seed 8201 and the upgrades from 8aa8927: 44 records, 4,717,155 confirmed writes, 109 million events | Every story passed, at its first run. |
| d9ba809, with the same protocol | 19 stories or parts of them, with the mixes on seeds 8100 and 8101: 28 records, 3,319,998 confirmed writes, 77 million events | No wrong answer. The slow bucket's story failed its comparison of latencies, on a shared machine. |
| 83d91cd | The overload story and the relayed mix, both new | No wrong answer. The mix [ran out of time](../69-corrected-tests.md#a-new-mix-that-ran-out-of-time) in its closing inspection. |
| a5e4ac6, before `internal/server/grpcserver` and relaying | All 22 stories of that time, with four mixes on seeds 7201 to 7204: 3,653,109 confirmed writes, 89 million events | Every check passed. |

Five stories at a time shared 32 cores, at a load of 60 to 110, so not all will have kept up 3,000 writes a second. The slow bucket's
story needs the machine to itself. At d9ba809 it was wrongly denied that, and its median went from 3.4 to 10.7 ms. At ed69fd6 its timed part ran alone:
4,425 writes a second with 2 s puts, at a p99 of 10.3 ms against 9.8 before. `test/compat` and the runs on separate machines were no part of this check.

To see that the additions have teeth, a watch's skip was made one out, and a write that was turned away was decided anyway. The checks caught both.

The mix without a cache passed that check only with its nodes inspected at once. They are inspected in turn again, which
it passes at `-full` now that [a node lists the past faster](../127-listing-the-past.md).

These are still not checked under faults and this load together:

- The Lock and Election services, which only `test/compat` takes through failovers.
- TLS and users beyond one story with a paused leader, limits, `cairn recover` and `cairn import`.
- The fleet's 600,000 keys and 50,000 watchers. A story has 50,000 keys, and about 40 watchers a node. Only
  [the benchmark's checks](../../bench/README.md#what-is-checked) run at that size.
