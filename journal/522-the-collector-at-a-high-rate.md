*[692](692-memory-follows-the-data.md) takes the room for garbage away again. Huge pages stay.*

# The collector and the heap at a high rate

Decision: a busy node's garbage gets room for ten seconds, a large heap is in huge pages, and those are touched ahead of use. 2027-01-08. Stands.

## The problem

A leader allocates about 6 KB for each small write, and marking a million keys with their recent history takes about a second of CPU.
With 1.3 GB of room for garbage, that would be a collection every second or so at 200,000 writes a second.

## Each by itself

    go run ./bench heartbeats --watchers all --duration 14s --warm-up 2s --cairn-flag=--enable-pprof

One thing was switched off at a time, in turn, three times. The machine's load was between 27 and 87, and the rates between 19,000 and 118,000 a second, so only CPU time means anything.
These are µs for each write, from profiles of 12 s. The heap was still growing in all of them, and nothing was prefaulted.

| | the leader's step | a follower's step | marking, on each node | a node's memory, GB |
|---|---|---|---|---|
| everything | 8.6, 7.7, 8.1 | 5.4, 5.6, 5.3 | 0.9, 0.9, 1.2 | 5.6 to 6.1 |
| without [prefetching](520-updates-off-the-tree.md) | 9.4, 9.7, 8.5 | 6.5, 7.1, 5.8 | 1.0, 0.9, 1.0 | 5.5 to 6.1 |
| without the room for garbage | 9.3, 6.8, 7.0 | 6.3, 4.8, 4.1 | 2.9, 3.1, 3.3 | 2.7 to 3.1 |
| without huge pages | 10.0, 7.8, 7.7 | 6.4, 5.0, 5.2 | 1.8, 1.1, 0.8 | 5.1 to 5.6 |

- **Prefetching** takes about 1 µs off each step.
- **The room** takes two thirds off the marking, and doubles the memory. It is at most four times the live heap and an eighth of `--memory-bytes`, so a node of 10 GiB or less is as it was.
  It goes when the load does. The nodes' whole CPU was no lower in these short runs, for the reason below.
- **Huge pages** made no difference that this machine could show. `BenchmarkSwap/leader` took 2.28, 2.42 and 3.22 µs with them, and 2.53, 2.89 and 2.70 without.
  They are here on the strength of [265](265-what-a-write-costs-in-wake-ups.md), which found a quarter on a quiet machine, but for a tree that updates do not search any more.
  `--cairn-env GODEBUG=disablethp=1` switches them and the prefaulting off. On a quiet machine, one run each, that gave 110,000 writes a second against 127,000, so both stay.

## A wrong guess: room is not free

The step was *slower* with more room. Every byte of it is first touched by whoever allocates next, and that takes 6 to 9 ms for a huge page in this virtual machine.
So the prefaulting of [35](35-loading.md) is back. At 40,000 writes a second, allocating was 7 to 13% of the nine steps' time with it, and 13 to 26% without.
The p99 was 122, 889 and 22 ms with it, and 805, 1,767 and 30 without, at loads of up to 320, which proves little.

## Not tried

The number of processors is governed as before. Fewer objects for the collector would mean packing the recent history's entries, which are 40% of the live heap, into blocks.
