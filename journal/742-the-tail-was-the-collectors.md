# The tail was the collector's

Decision: the collector does not look inside a state's versions, and a large node has fewer generations of its table alive. 2027-01-08. Stands.
The goal of a p99 of 25 ms at 100,000 heartbeats a second was met in **two runs of three**.

## The problem

The p99 was 26 to 48 ms, and [630](630-a-shorter-step.md) suspected the generator or the machine. [A patch](742-timing-the-slow-stretches.patch) matched each stretch of writes slower than 22 ms
with every collection, long step and long sync, and with pauses of the machine. In the four runs that the host left alone, every stretch of over 50 writes had a collection in it.
A node's took 70 to 150 ms and came every two or three seconds. The leader's, and the generator's, each made thousands of writes slow.

## What changed

- **A version is allocated as plain bytes.** It points only to its own key and value, which lie behind it, so the collector has nothing to find there. Marking a million of them in a table,
  in a program that did nothing else, took 126 and 123 ms of CPU against 504 and 537. This is `unsafe`: a version that was changed to point elsewhere would dangle.
  States are immutable, one function fills these versions, and a test checks every field. `Clone` still returns an ordinary object.
- **A generation lasts up to four times as long** on a node of 8 GiB or more. The recent history holds a state of each generation that it spans, each has its own copy of the table,
  and the collector follows every cell of each. By arithmetic that is two million cells where there were four. It keeps up to 128 MiB more alive on a quiet node. It was not timed by itself.
- [Blocks](741-blocks-for-entries-and-states.md) make one object of dozens, and the generator makes next to no garbage.

Marking took 3.8 µs a write at the leader before, 2.3 with blocks and plain bytes, and 1.8 with all three. Those are single profiles on a busy machine, in which other work fell by 15 and 25% too.

## The whole

    go run ./bench heartbeats --rate 100000 --duration 9s

These are the runs of 741, each of which went on at this rate.

| | p99 to the last watcher, ms | p99.9 | the leader's collections at the top rate, ms each |
|---|---|---|---|
| before | 58, 82, 26 | 98, 121, 38 | 103, 104, 89 |
| after | 21, **64**, 21 | 31, 119, 39 | 69, 66, 62 |

In the bad run, one stretch of 0.4 s had 22,000 slow writes. It began with no collection, and then had the leader's and the generator's together. We do not know what began it.

## A wrong guess

**More room for garbage** makes collections rarer, so we expected a lower p99 and a higher rate. With 4 GiB in place of 1.25 the p99 was 80 and 44 ms against 37 and 26, since each collection did more harm.
The rate was 170,000 and 163,000 against 147,000 and 172,000, and a node took 6.1 GB against 3.3. A third pair is void: the host withheld minutes of the processors' time, and the rates were 86,000 and 65,000.

## Across a kill

This was not timed again on the quiet machine. In one run at 100,000 a second on a busy one, which held only 95,000 even before the kill, writes stopped for 0.32 s, the p99 was 1.5 s, and no answer was wrong.
The slowest write took 10.6 s, and was to the settings key. That gets 30 compare-and-sets a second, of which only one can succeed in each round trip, so its writers pile up whenever one takes over 33 ms.

## What is left

Each of the leader's collections still makes about 2,500 writes slow, which is just under 1% of them, so the p99 has little margin. Go marks on every idle processor, and the write barrier slows the step meanwhile.
Only a table with no pointers would end that, and every reader of a state would then need a copy of each version.
