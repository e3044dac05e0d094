# How a client learns of a death: told by a survivor, with heartbeats from the node

Decided on 2027-01-05: survivors report a silent node, the client checks for 100 ms, and nodes send the slow heartbeat. Stands, but [176](176-a-node-that-half-works.md) no longer takes any byte for an answer.

## The problem

A client must leave a dead node within half a second, and a node that only it has lost within five. There are 12,000 clients,
and while idle they may cost the three nodes half a core.

## The options

    go run ./bench idle --clients 12000 --duration 32s

These ran on a 32-core machine that was busy with other work, with the benchmark at a higher priority. Each is one run. With no
clients the three nodes took 0.15 to 0.17 cores.

| design | commit | clients | nodes' cores | notices a death after |
|---|---|---|---|---|
| The client probes its node ten times a second, and heeds nobody | f2dd8c5 | 2,000 | 1.23 | 0.35 s |
| Survivors report; the client probes after 2 s of quiet | 2b1280e | 12,000 | 1.16 | 0.35 s, or 3.5 s if only it is cut off |
| **Survivors report; the node sends a heartbeat every 2 s** | 633d355 | 2,000 | 0.23 | 0.35 s, or 3.7 s |
| the same | | 12,000 | **0.45** | |

Quick probes cost 0.54 cores for each thousand clients, which is about 6.5 for the fleet. We did not run that. They are also
wrong more often, since one lost packet looks like a death.

## Our wrong guess

We expected a probe to cost a node 30 µs, so that 6,000 a second would be a fifth of a core. It cost about 170. A probe is a
call, and wakes the node three times: for the request, for the handler, and for the bandwidth ping with which gRPC's client answers any data.
A heartbeat is one write from one goroutine, of a frame that is not data and so draws no answer. A connection that has
carried anything in the last second gets none.

Leaving it to TCP keepalive would have cost the node's process nothing. But a kernel answers for a frozen process, and so does any relay in
between, and we wanted the slow rule to hold when there is no survivor to ask.

## A report is only a suspicion

A node that is cut off reports everyone else as silent. Counting reports would fail with two nodes, so the client asks the suspect
itself, and gives it 100 ms to send any byte. That ends at about the same moment as the takeover's put, so a leader's death costs clients
nothing beyond the cluster's own gap.

A node can also answer and be useless, because it is cut off from its peers or has been deposed without knowing it. So the client compares
views, and leaves a node that has been behind another for 200 ms. That rule also catches a dead node whose last bytes were still
in the client's socket when it was suspected.
