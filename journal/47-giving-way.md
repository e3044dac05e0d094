# Giving way: a write in the storm waits for the kernel

[45](45-the-storm.md) left confirm p99 in a storm at five to ten times the calm one, with processors to spare both in Go
and on the machine. The runs here have three nodes and the clients on 24 cores, while other work filled the other eight.

    go run ./bench storm --history 10m --parts storm --calm 8s --warm-up 2s --cairn-flag=--snapshot-bytes=20000000000

A throwaway patch repeated the storm on the same nodes, without the kill, and changed one thing each time. "Typical" is
read by eye from the p99s of quarter seconds in mid-storm. Calm p99 was 2.6 to 5.4 ms.

## The cause

Every core was a quarter idle. Yet `/proc/PID/task/*/schedstat` showed that in 5 s a node's threads ran for 33 s, and
**waited 12 s for a core**. A separate process that only slept for a millisecond woke 3 ms late at p99. So Linux wakes
threads on cores that are taken, where they wait out a slice. Our reading of why is that it searches less for an idle
core as the machine fills; we did not confirm that. A write has about a dozen wake-ups.

## What was tried

| | typical, ms | p99, ms |
|---|---|---|
| as it was | 10 to 20 | 16.6, 18.0, 19.8 |
| eight cores of its own for each node, and for the clients | 10 to 30 | 28.3 |
| slices of 100 µs (`sched_setattr`) for the nodes; for the clients too | 13 to 25 | 22.9; 25.2 |
| a few couriers send, in place of each stream's goroutine (on the new transport) | 13 to 20 | 18.8, 25.9 |
| and the nodes call `sched_yield` after each block and write | 7 to 11 | 18.8 |
| and so do the replaying clients | 6 to 10 | 10.7, 10.9 |

Threads of low priority would do the same more thoroughly, and were not built. A Go thread that is starved keeps its
locks, and a collection cannot start without it, so on a full machine the writes would wait for replay after all. A yield
comes where nothing shared is held, and Go takes back the processor of a thread that stays in a system call.

The clients stand for other machines, so it is fair that they yield too; but it is a change to the benchmark, and the
table shows its share. They also now dial on ten cores at most, since the slow first quarter second was largely the
generator's own lag.

## Not being starved

Work that always yields loses to work that never does. Beside one busy loop on one core:

    go test ./internal/base/yield -bench .

| a piece of work | alone | beside the loop |
|---|---|---|
| never yields | 0.23 ms | 0.45 ms |
| always yields | 0.25 ms | 2.82 ms |
| `Yield` | 0.25 ms | 0.74 ms |

**A wrong guess** was to stop yielding after any one wait of 2 ms. Storms have enough of those to lose half the gain:
in one series typical p99 was 14 to 20 ms without yields, 10 to 15 with that rule, and 7 to 10 without it. So the
rule goes by the mean of the last few hundred waits.

## Go's turn

With nodes held to four processors (`--history 2m --cairn-env GOMAXPROCS=4`) the kernel has room, and it is Go that keeps
writes waiting: it polls the network only on an idle processor, or every 10 ms. `Gosched` is no help, since a goroutine
that calls it is runnable again before the poll. So once a millisecond `Yield` sends itself a byte through a pipe, and all
bulk work waits until the poller has delivered it. In alternating storms, on a very noisy machine:

| | p99 without, ms | with, ms | caught up without, s | with, s |
|---|---|---|---|---|
| four processors | 39, 65 | 34, 25 | 5.7, 6.7 | 6.4, 8.3 |
| the same, once a pass also gave way in memory | 114, 83, 25 | 52, 20, 14 | 9.0, 10.7, 14.6 | 10.0, 12.1, 15.3 |
| sixteen | 10, 60, 22 | 10, 17, 12 | 3.2, 4.3, 6.8 | 3.4, 5.5, 4.8 |

It costs a small node about a tenth of its replay's speed. The first row's worst second was its last, when the pass had
reached recent history and went flat out; a pass that has been to the bucket now gives way until it ends. One that has
not, as after an ordinary failover, does not. The second row's worst second was mostly its first: see [48](48-reading-ahead.md).
