# On starved cores the pool left node after node

**From its third departure on, a pool doubles its two short timeouts each time, until ten seconds pass without one.** 2027-01-05, stands.

We ran [the new stories](150-checking-the-proxy-and-the-client.md) under the race detector, two at a time, pinned to two cores of a machine of 32 whose load
was 60 to 90: `go test -race -c ./test/faults`, and then `taskset -c 28,29 faults.test -test.run 'Routes|AProxy'`. Eight passed. The story with TLS and
the random mix, which ran together, failed. The one that reached its checks had no wrong answer, but a put took 36 s, five calls failed, and leases of 20 s expired unrenewed.

The nodes were losing their leader before any fault was made. Two things in the clients made that worse.

- **The pool left nodes that were only slow,** up to several times a second, as `reported` or `left_behind`. Each time cost a handshake, a repeat
  of every call and a new start for every watch, on cores that had nothing to spare. A death causes one departure, or two, so those stay prompt.
- **A plain refusal became "unknown".** After a repeat is refused, the client asks whether that holds for all copies, and gave the cluster only two seconds to say.
  All five failed calls were `lease not found` of that kind. It now waits for as long as it would for the write.

The stories were not changed.

## What the change does and does not cure

We starved the two stories further, with `GOMAXPROCS=2 taskset -c N` on one core each for the old code and the new, at a load of 40 to 160.
The two ran side by side, once each, so the counts are only a hint.

| | nodes that the proxy left in the mix | in the story with TLS | verdict |
|---|---|---|---|
| before | 63 | 27 | Both failed: a keep-alive stream stalled. |
| after | 20 | 13 | The same. |

So the pool is calmer, but with a fraction of one core for two clusters the stories still fail. We think that the kept leases expire, as they did in the first run.
With the change, on the first two cores and at a load of 20 to 30, both passed. That shows little about the change, since the machine was much quieter.

## Afterwards: only mistakes count

As first written, the rule counted real deaths too, so five of them less than ten seconds apart would have had the last one waited for eight times as long.
A departure now counts only if the node is ready again within two seconds. The starved runs above were not repeated with that.
