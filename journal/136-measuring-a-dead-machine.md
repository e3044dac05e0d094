# A dead machine is measured by taking its links off a bridge, and HAProxy checks `/serving`. 2027-01-05; stands

## How a machine dies

Filtering loopback by port would leave a node able to dial out. So each node has a network namespace, with one link for its peers and the bucket
and one for its clients. Taking a link off its bridge drops everything and tells nobody. The neighbour entries are permanent, or a failed ARP request would
tell the clients. The victim is the busiest node, since a client that keeps to one node would otherwise pass by luck.

That choice found a miss that we had not expected. Clients never move back, so a few deaths in a row put 90% or more of them on one node, and its death
took 1.2 to 1.6 s where a fair share took 0.5. We guessed that they had not yet redialled the mended node, and added `--rest 9s`. The median fell to 0.53 s, but they
crowded all the same, so the guess is at best a part of it. [Both runs are recorded](runs/run-2027-01-05-dead-machines.md).

## The generator was the bottleneck again

With etcd's client the steady p99 was 29 ms, and we first suspected the servers. The generator had kept the five processors that suit
[its lean client](51-a-generator-that-keeps-up.md). Nine gave 11.3 ms and fourteen 5.8 ms, so it now takes fourteen
(`go run ./bench dead --clients package --rounds 0`).

## What HAProxy checks

`/readyz` fails on every node during a takeover, so closing connections on it would reset the whole fleet. `/livez` passes on a node that is restoring, which
`leastconn` would then give every new connection. A server in HAProxy has one such check, so nodes gained `/serving`. The recipe gave about 0.5 s
with 500 watchers and 1.3 to 1.5 s with 50,000, on a machine shared with a second cluster.
