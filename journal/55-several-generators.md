# Measuring on other people's machines

`bench compare` starts its own servers, so it knows when it killed one. On separate machines `bench load` knows
nothing, and ten times the load doesn't fit through one machine's link: 300,000 deliveries a second are 1.3 GB/s.

**Several generators share no ledger.** Each has its own prefix, fleet and checks, so every check stays exact, and they
only need to measure the same seconds. They meet before each step by writing a key to the store and counting the
others'. A start time on the command line would have needed a guess at how long loading takes (18 to 140 s here). The
price is that percentiles can't be merged, so [scaling.md](runs/run-2027-01-05-separate-machines.md) gives the worst generator's. They
agreed closely: in one step, eight p99s lay between 762 and 775 ms.

**A fault is dated from the record.** With `--takeover` the load goes on until a write is confirmed in a later term, and
the fault is taken to be the start of the longest gap between confirmations. The first version looked at the whole
record, and once chose a gap among the last stragglers, after the load had ended; that cost a run.

**Fewer tasks, not fewer machines.** 40 GB did not fit. Fewer machines under the same watchers would have raised the
deliveries of a write, and smaller values would have flattered everything. `--tasks` keeps both. It does make the hot
keys hotter, since Zipf's law has fewer keys to spread over.

**Measure the network before believing a tail.** The first six runs gave Cairn a p99 of 21 to 585 ms, which looked like
a bug. But on a follower of the worst set no sync took over 64 ms, another follower had 16,564 retransmissions where most
nodes had about 4,000, etcd was worst on the same machines (827 ms), and the relay, with no log at all, had 202 ms at best.
