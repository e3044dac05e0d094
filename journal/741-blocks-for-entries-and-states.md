# Blocks for entries and states

Decision: small entries, and states that differ only in their counters, are cut from shared blocks. Prefetching stays plain reads. No format changes. 2027-01-08. Stands.
The rate rose by a seventh. The goal of 200,000 writes a second was reached in **one short run of three**.

## The problem

[630](630-a-shorter-step.md) left the leader's step at 6 µs a write, where 200,000 a second allow 5. [Timing every step](742-timing-the-slow-stretches.patch) confirmed that it is the limit:
it ran for 95 to 99% of each second, and a follower's for 70%. The allocator was 18% of it, and the collector's barriers and assists another 5%.

## The whole

    go run ./bench heartbeats --duration 7s --warm-up 2s

These are alternating runs on a 32-core machine that ran nothing else, with that patch, and the same generator for both. "After" includes [742](742-the-tail-was-the-collectors.md).

| | thousands a second | the nodes' µs a write | seconds that the processors waited for the host |
|---|---|---|---|
| before | 165, 160, 180 | 99, 96, 88 | 12, 21, 1 |
| after | 181, 189, 205 | 83, 83, 78 | 36, 8, 2 |

**There was no regression to find** between 630's 181,000 and 167,000. One build ranges from 160,000 to 180,000 with the host's other tenants. The 181,000 also had shared blocks, which were then given up.

## What each change gains by itself

| change | before | after | how it was measured, on a busy machine |
|---|---|---|---|
| Entries, encodings, `Previous` lists and states come from blocks | 4.00 µs | 3.54 | The median time to decide and stage a write, with a running leader drawing one of the two for each of 440 steps |
| Publishing reads only the nonce of another node's write | 0.21, 0.23 µs | 0.11 | Single profiles, of which the last is about a fifth lower throughout |
| A page of cells is prefetched whole if the write will copy it. This came after the runs above | 2.67, 2.93, 2.96 µs | 2.54, 2.79, 2.79 | By turns too, in three stretches. It is the wait that [523](523-what-bounds-the-rate.md) had put down to an atomic operation |
| A cell is found without the compiler's test for nil, which reads the first cell of its page | 2.68, 3.06, 2.86 µs | 2.67, 2.93, 2.96 | The same. No gain shows, and it was our first guess at that wait |
| A compare of a revision is decoded in one allocation | | not measured | |
| The generator encodes and parses a compare-and-set by hand, and keeps its timers | 37 µs | 25 | Its own CPU. It sends the same bytes. On the quiet machine it was 46 to 51, and then 37 to 40 |

630 gave blocks up because one was more than a tiny node's budget, and kept its neighbours alive. Now a block follows `--recent-bytes`, so a tiny node has none, and only entries of up to 1 KiB share one.
Entries are dropped in order, so the waste is a block at each end. A follower cuts what it receives from blocks of up to 32. States share a block only while they point to the very same trees and tables.

## Tried, and not kept

**Real prefetch instructions.** A plain read waits for its memory, and prefetching was 11% of the step. We expected that an instruction which does not wait, issued a few writes ahead, would hide nearly all of that.
It hid none. The time moved into the instruction itself, so the limit is probably how many misses and walks of the page tables a core can have under way.
[The variants took turns](741-prefetching-by-turns.patch) in one leader, for about 230 steps each. The assembly is in the history, as "ask for memory a few writes ahead".

| | µs to decide and stage a write |
|---|---|
| no prefetching | 5.31 |
| plain reads for 32 writes, a level at a time (kept) | 3.54 |
| a pipeline, with each level a write further ahead; with the whole page of cells | 3.86; 3.97 |
| the same, with the addresses gathered first; in groups of 8 | 3.61; 3.96 |
| instructions a level at a time for 32; gathered; gathered for 16 | 4.10; 3.55; 3.46 |

**Smaller things,** by turns against 2.67, 2.93 and 2.96 µs. That base prefetched again for a write that newer ones had buried, which gains nothing: without it they were 2.70, 3.00 and 2.93.
Prefetching for 16 writes gave 2.68, 2.89 and 2.87. Reading the clock after every eighth write gave 2.64, 2.86 and 2.82, but eight heavy writes would hold up a step.

**One state for each batch,** which 630 proposed, was not built. With blocks, making a state takes about 0.1 µs, which is all that it could save, and each failed compare would have to rebuild one.

## What is left

The step takes 4.7 to 5.3 µs and is still always busy. Applying is 21% of it, deciding 13%, prefetching 13%, encoding 8%, publishing 8% and sending 9%, and no function has over 6%.
It reads some 30 cache lines for each write that another core wrote or that are in no cache. A request that stayed in its encoding, without protobuf's structures, would save about twelve of them.
Profile-guided optimisation was not tried: it would compile every dependency again for each build of the command.
