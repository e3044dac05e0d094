# What the benchmark assumes

The customer gave sizes and rates, not a trace. These choices of ours move the figures most.

**A client gives up on a node after 2 s.** etcd drops proposals that were on their way to a dead leader, and tells the
client only at its own timeout of 7 s. An earlier measurement, with another generator, had etcd at 12-17 s across a
leader kill; with this client it is 4.7 s. We chose the setting that is kinder to etcd. `--attempt-timeout 30s` leaves
it to the server.

**4% of writes race in pairs**, so 2% retry. With under 1% retrying, a p99 "with retries included" would include none.

**Zipf's law has an offset of 100.** Without it the hottest task takes 7% of all updates, 1,260 a second at ten times the
load, and compare-and-sets on one key can only follow each other a round trip apart. The row for most writes a second
would then measure latency again.

**A write changes an eighth of its value.** A store that compresses a value beside its predecessor gains from that, as it
would with real task records. Different keys' values are cut from 64 MB of text, so they rarely share any. zstd's
fastest level shrinks the text 4.3 times, and values overall 3.0 times (`go test -v ./bench/internal/workload`).

**"Most writes a second" is the best rate whose p99 stays under 500 ms** for a step, with all watchers attached. A closed
loop would report more, while its watchers fell ever further behind.

**Watchers resume from their last event**, as the stock client does without progress notices. So a node's death makes a
third of them replay about ten seconds of history.

One run to validate the generator at full size, on a machine that was badly overloaded by other work (load average 22
rising to 66), so not a fair figure for etcd:

    go run ./bench compare --systems etcd --duration 20s --step 6s

| etcd 3.7.4 | this run | the earlier measurement |
|---|---|---|
| steady p99 | 134 ms (p50 5.0) | 39-48 ms |
| across a leader kill | 4.7 s | 12-17 s |
| most writes a second | 4,137 | 5,500-6,500 |
| CPU | 6.7 cores | 12 |
| confirm p99 in the burst | 5.6 s | 0.4-0.9 s |
| loading | 46 s | 70-120 s |

Every answer and every stream of etcd's passed the checks.
