# The packets and wake-ups of a delivery

Decision: a node answers a bandwidth probe once in 128 KB, writes without telling Go's scheduler, and wakes couriers by their backlog.
The hub keeps a goroutine of its own, and a crowd keeps four couriers. 2027-01-08. Stands.

## The problem

A delivery of the fleet's cost 20 us, of which the loopback write is 8 or 9. For each write of the fleet's, which makes ten deliveries, three nodes made
13 writes and 16 reads. Half of those reads were for what stock clients send back: a probe after every second event, and window updates after each 16 KB.
Each such packet wakes a thread, which reads twice and spins.

## What was done

- **A probe's answer waits until 128 KB have been written.** [An earlier try](265-what-a-write-costs-in-wake-ups.md) stopped at 32 KB, so that the client's windows would not grow.
  But that growth is half of the gain, since a client sends an update for each quarter of its window. A client that stops reading then holds some hundreds of kilobytes for a stream, and not 64.
  Our first version had no other rule, and a test caught it: a client that fetched 200 KB every ten seconds needed two round trips for ever, since it takes the wait for the link's latency.
  So sixteen probes are answered at once after a window has held a call back. Such a client needs 3, 2, 2, 1 round trips, where gRPC's own server needs 3, 1, 1, 1.
- **The write is a raw system call.** It never waits, and an ordinary one wakes Go's monitor, which may hand the processor on.
- **Couriers** are woken one for each 32 streams that wait, and only once a batch is queued: see [the hub](561-the-hub-at-200000-events-a-second.md).

Each by itself, for one write of the fleet's, on a machine so busy that only the counts mean anything (`perf stat`, one run each):

    go run ./bench compare --systems cairn --rows steady --scale 0.2 --rate 3000 --tasks 9

| | writes | reads | futex calls | sleeps |
|---|---|---|---|---|
| before | 12.7 | 15.6 | 7.7 | 1.4 |
| the hub's batches and couriers | 11.7 | 14.3 | 5.9 | 2.0 |
| and the probes | 10.7 | 6.9 | 5.8 | 1.3 |
| and the raw write | 10.4 | 6.7 | 5.4 | 1.1 |

The raw write's gain is within what two such runs differ by. All three together, on a quiet 32-core machine, with all 50,000 watchers, in turn:

    go run ./bench compare --systems cairn --rows steady --tasks 9 --duration 15s --warm-up 2s

| | without | with | and delivering in place |
|---|---|---|---|
| cores of the nodes | 5.03, 4.76, 4.89 | 3.88, 4.04, 3.92 | 3.72, 3.79, 3.79 |
| cores of the generator | 3.46, 3.47, 3.52 | 2.82, 2.92, 2.92 | 2.82, 2.87, 2.93 |
| median to the last watcher, ms | 2.97, 2.64, 2.73 | 2.62, 2.73, 2.77 | 2.77, 2.83, 2.90 |
| p99 | 25.9 (the machine's first run), 9.85, 9.60 | 7.91, 7.91, 8.51 | 10.7, 12.7, 8.78 |
| p99 of the writes that met no broadcast | 26.0, 6.44, 6.38 | 6.49, 6.71, 6.68 | 9.68, 12.6, 6.68 |

**The middle column's p99 flatters what was kept.** In those runs a crowd had one, two or four couriers by turns, for the experiment below. With four throughout, expect about 9 ms.
In every run 0.1% of writes took 26 ms or more, and we did not find out why.

## Delivering in place: built, and dropped

The goroutine whose step had published a few events delivered them itself, if no other step was due, and a new watcher that had missed nothing joined the live group without a task.
That is [the patch](560-delivering-in-place.patch). We expected a shorter path. It saved 4% of the CPU, but the median was 0.1 ms worse in each pair: probably since
that goroutine is a peer's reader or the log's writer, and the next write waits for it. The half for new watchers was not timed.

## What a broadcast does

About 1.5% of writes are due during a broadcast, so they decide the p99. Sixteen broadcasts for each row, from the three runs above:

| couriers for a crowd | a broadcast's median, ms | median of the writes due meanwhile, ms |
|---|---|---|
| 1 | 20.7, 23.2, 22.3 | 4.0, 4.3, 4.5 |
| 2 | 12.7, 13.8, 13.9 | 5.1, 6.8, 6.1 |
| 4 | 13.0, 11.1, 13.4 | 8.1, 7.2, 8.2 |

Two are nearly as quick as four, so the limit there is not the node: it is most likely the one generator, in which 3,000 stock clients and all the writers share some processors.
Clients on machines of their own would wait twice as long with two. So four stay, [as before](220-what-was-bought-for-the-benchmark.md).

## What is left

The goal was a p99 of 6.5 ms. Writes that meet no broadcast are at that already, since their median is 2.7 ms and 2% go round twice. Only a shorter commit moves it.

Writing to clients' sockets is now 11% of the nodes' CPU, at about 9 us a write, and nearly all of that is TCP's own work for both ends of the loopback. Batching across
sockets with io_uring would save only the entry to the kernel, which is a few percent of that, so we did not build it.
