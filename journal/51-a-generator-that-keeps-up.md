# A generator and a floor that keep up

**The problem.** The first generator, with stock gRPC streams, could not hold 30,000 writes a second even against the
relay: 15 s of that load had a p50 of 12 s. Any figure for Cairn would have been the benchmark's own.

All runs are at full size against the relay, on a 32-core virtual machine that had other work on it (load average 7 to
26), one run each, so trust only the large differences. The figures are to the last watcher.

    go run ./bench compare --systems relay --rows steady --rate 30000 --duration 10s

| at 30,000 writes a second | p50 | p99 | generator's cores |
|---|---|---|---|
| first version (`a645561`) | 12,058 ms | 19,317 ms | 8.3 |
| the relay wakes streams, and encodes, outside its lock (`7af23ae`) | 7.4 ms | 1,105 ms | 8.8 |
| watch streams are read straight from the socket (`7740f71`) | 2.3 ms | 45 ms | 8.0 |

The first step was the floor's own fault: ten channel sends under one lock, each of which may wake a thread. The second
replaces gRPC's client, for watch streams only, with an HTTP/2 framer on one goroutine. We expected it to halve the
generator's CPU. It did not (2.95 against 2.80 cores at 3,000 a second), though it did cut the tail. The profile at that
rate said why: 39% of the time was `futex`, the Go scheduler waking idle processors for a few microseconds of work each.

    go run ./bench relay & GOMAXPROCS=4 go run ./bench load --rate 3000 --duration 10s

| writes a second | generator's GOMAXPROCS | p50 | p99 | its cores |
|---|---|---|---|---|
| 3,000 | 32 | 0.92 ms | 3.3 ms | 3.0 |
| 3,000 | 8 | 0.65 ms | 2.5 ms | 1.8 |
| 3,000 | 4 | 0.53 ms | 2.4 ms | 1.3 |
| 30,000 | 32 | 3.3 ms | 106 ms | 9.0 |
| 30,000 | 12 | 1.6 ms | 8.3 ms | 7.9 |
| 30,000 | 8 | 2.1 ms | 12 ms | 6.8 |

So the generator and the relay set GOMAXPROCS to 4, plus one for each 3,000 writes a second. The servers being measured
are left alone.

**Smaller things.** Responses are parsed in place: 0.2 us against 5.5 us and 5 KB of garbage for the generated code
(`go test -bench Parse -benchmem ./bench/internal/wire`). Arrivals are paced with `nanosleep`; the lag's p50 is 0.13 ms.

**The cost.** Our watch client sends no bandwidth probes, which a stock client does, so every server has a little less
to do than in production. Writes and reads still go through the stock gRPC client.
