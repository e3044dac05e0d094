# A line for a contested key

Decision: while writes are slow, a node answers the losers of one key one at a time, each from the present state. 2027-01-10.

## The trap

A key takes one compare-and-set for each round trip. The target's hottest gets 16 a second, so beyond 60 ms its writers pile up. Each loser comes back at once with its whole value, so n of them make n²/2 attempts.
A gap of 0.3 s adds only about 1,200, by arithmetic. But after a second or two they fill the node, and the round trip never falls under 60 ms again.

| option | |
|---|---|
| The generator waits before it retries | Kubernetes does not, so that would only hide it. |
| Refuse them | That was the state before. The nodes refused 40,000 to 200,000 a second, each with its value. |
| A stale compare-and-set goes without its value | It is built too, but rivals in one round are not stale yet. |
| **Hold the loser's answer** | Chosen. It has changed nothing, so it may be answered at any later revision at which its compare still fails. A key never returns to an earlier revision. |

Each node tells one loser whenever the key changes. It tells all if the key is quiet for three round trips, and holds none for over a second, or half of its time.
A line forms only when attempts take 10 ms and three have lost to one version, so a healthy cluster has none. Locks compare the creation, and are left alone.

## What it gave

Forty rivals with a round trip of 30 ms make 91 attempts, where losing every round takes 800.
At full size, single runs with and without it met stalls of the disk. Without it, 30,000 a second fell to about 12,000 for good. With it, 22,000 a second were confirmed within 0.1 s again about 6 s after the stall.
The stalls and the rates differ, so that is a sign and no proof.

It does not make capacity. On a machine that is saturated anyway, a round trip nears the second for which a loser is held, and the line does little.
