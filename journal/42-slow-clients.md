# Slow clients, and replay's share of the machine

## A client that reads slowly

A live watcher whose outbox is full is parked: it keeps its cursor and nothing else. A shared pass is harder. If it
never waits, it drops every client slower than the bucket, and each then reads history again. If it always waits, one
stopped client stops 50,000. These rules were only reasoned through, and each fails:

| rule | how it fails |
|---|---|
| wait a fixed time for each response | a client that takes one response just inside that time sets everyone's speed |
| allow each stream a fixed total | a thousand stopped clients use theirs one after another |
| give each dropped watcher its own pass | history is read once for each wide watcher |

So a pass has a pace (1 GiB/s, 32 MiB/s or 1 MiB/s), and waits for a client only as long as its reading makes up for
the wait, with some slack. A client that has sent nothing for twice the slack gets no wait at all, so those that stop
together cost as much as one. A dropped watcher goes on at the next pace, with its like.
`TestStoppedAndSlowClientsDoNotHoldUpASharedPass` has ten stopped clients and a dripping one; the fast client is done
within 3 s of simulated time, unless that last rule is taken out. The three speeds are guesses, and were not tuned.

## Keeping replay out of the way of writes

Replay shares no lock with writes, but it shares cores. With nodes held to four, a storm raised confirm p99 about
eightfold. Go has no priorities, so we tried having a pass sleep while the runtime's own metrics showed three quarters
of the cores wanted: f626ec5 ("watch: try having replay give way while the cores are busy"), removed in 7616b65.

    GOMAXPROCS=8 go run ./bench storm --scale 0.1 --rate 3000 --history 2m --calm 4s --warm-up 1s --parts storm \
        --cairn-env GOMAXPROCS=4 --cairn-flag=--recent-bytes=100000000 --cairn-flag=--cache-bytes=10000000

Three real nodes, alternating runs, on a machine that other work was using too, so only large differences count.

| | calm p99, ms | storm p99, ms | all caught up, s | nodes' cores |
|---|---|---|---|---|
| as it is (load average 17 to 20) | 3.9, 3.1 | 26.8, 29.9 | 5.6, 5.6 | 5.9, 5.7 |
| giving way (15 to 17) | 5.3, 4.7 | 13.4, 35.5 | 22.3, 26.8 | 4.2, 3.7 |
| as it is (38 to 50) | 4.7, 6.0 | 30.2, 34.4 | 5.3, 5.3 | 5.6, 5.7 |
| replayed events wait 20 ms to share a write (38 to 49) | 8.2, 10.5 | 37.4, 72.9 | 5.6, 7.2 | 5.3, 3.9 |

Giving way made replay four times slower, and p99 better once and worse once. Letting events wait saved 5% of the CPU
in its one undisturbed run, and no time; it was ten lines, and was not committed. Neither stayed.

**This was not solved here** (see [45](45-the-storm.md)). The aim is a storm p99 within three times the calm one, and these runs are at six to ten. The
cause was not isolated: runs with 16 cores, and with the collector off, were swamped by the machine's other work. The
suspects are collections (every replayed event is a new allocation), the burst of reconnections, and full cores.
