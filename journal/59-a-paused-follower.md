# Why a paused follower cost more than a killed one

The longest gap between confirmed writes was 13 ms if a follower was killed, and 62 ms if it was paused. A quorum doesn't
wait for either, so we looked for the leader blocking on a full socket. It doesn't. Printing when each gap began showed
that, in five rounds of five, it was 43 to 194 ms **after the follower woke**; during the pause none passed 11 ms.

**First we blamed the benchmark.** It stopped the load as it mended the fault, so the time between two stragglers counted as
a gap, though no write was due. That was a flaw, and it now keeps writing for a second and counts those gaps too (215cbc6;
someone who hadn't written that change checked it). But a gap remained, and suspiciously even: 27 to 31 ms in six rounds of ten.

**It was the follower's backlog.** Three seconds of its clients' requests wait in its sockets, most of them long since
retried elsewhere. It forwards them all at once, the leader works through thousands of compares that fail, and fresh writes wait
behind them. The leader's [line](57-overload.md) began to serve its newest end too after 25 ms: hence the even figure. It now does so after 5 ms.

    go run ./bench failover --scale 0.25 --rate 3000 --calm 0s --rounds 10 --faults follower-pause

| longest gap, ms, ten rounds | median | worst |
|---|---|---|
| before there was a line, by the old benchmark | 62 | 95 |
| both ends after 25 ms | 30 | 72 |
| **both ends after 5 ms** | 11 | 58 |
| a killed follower, in the second run | 7 | 29 |

The last three shared their machine with other work. We did not find what made the one round of 58 ms.

**That mending of the benchmark had a flaw of its own**, which its second reader missed too. It looked only at writes that
were due after the fault, so a gap that began *at* the fault had no near end, and a killed leader seemed to cost 7 ms. Nobody
had tried it on a leader; the figure was too good to believe. It again takes the gap from all the round's writes.
[performance.md](runs/run-2027-01-05-against-etcd.md) has every fault, measured afresh.
