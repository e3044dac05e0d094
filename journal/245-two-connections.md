*From a branch that never landed. Not ported, and to be redone: a large fleet still recovers slowly from a leader's death.*

# A fleet of clients, and a leader's death

Decision: a client keeps two connections, a node tells at once only the clients that must know, and a node judges its own readiness. 2027-01-05. Stands, and replaces the comparison of views in [141](141-told-by-a-survivor.md) and [176](176-a-node-that-half-works.md).

## The problem

With 9,000 idle clients beside the load, a leader's death cost 1.2 s. At 30,000 clients [a learner spent a quarter of its CPU on views](215-six-million-keys.md).
The design had three costs that grow with the fleet.

- Every client had a connection to every node. So a learner took no connections off the others, and 120,000 machines would pass a node's default limit.
- A takeover changed each survivor's view several times. Each change woke a goroutine for every client, which encoded the same JSON again.
- A client dialed a node again the moment that it had left it, and the wait for a quiet node never grew.

## The options

| | connections to each of ten nodes, with 120,000 clients | views that a survivor sends at once |
|---|---|---|
| as it was | 120,000 | 120,000, several times |
| one connection, with heartbeats quick enough to show a death | 13,000 | none, but 480,000 heartbeats a second in all |
| two connections, every change to everybody | 27,000 | 27,000, several times |
| **two connections, and each names the node that it stands by for** | 27,000 | 1,700, once; none if the victim had no clients |

That is arithmetic, and only the first and the last were built. A heartbeat costs a node about 40 µs on loopback, which rules out the second.

A client need not hear of a takeover if it need not compare nodes. It used to compare epochs, count the nodes without a leader, and ask whether the leader had
dropped one. The node knows all of that better. It now stays ready for 1.5 s without a leader, and says that it is not ready if most voters are silent or the head
has moved on without it. The client's rule is one: use a node while it answers and says that it is ready. `BenchmarkLeavingANode` gives the delays that it gave before.

A view is encoded once, and one goroutine writes it to the sockets. What is not urgent goes with the heartbeats, a second or two later.
The price of two connections is that a client whose two nodes die together has nobody to tell it.

## What we measured, and our wrong guesses

The runs are few, and at half size.

**Much of the 1.2 s was the benchmark's.** We expected to find the nodes busy with views. The profile of a run that collapsed had the nodes on 2 of their 9 cores, and
the clients' cores 60% in the kernel's search for a free port: the whole fleet had one address. The idle clients also took the timed clients' cores. With addresses and
cores of their own, the old build lost 541 ms to a silent leader and 660 ms to a killed one, and the new one 525 to 535 and 192 to 294 ms.

**Clients that are short of CPU kept themselves so.** With 12,000 clients on three cores, the new build's stayed at all three from the second death to the end of the run, dialing. We infer that a client
which reads a probe's answer too late leaves both nodes, dials all of them, and is then later still. Its timeouts did not grow, since a mistake counted only
once the node was seen to be ready, and the wait for a quiet node was exempt. A network that drops packets would do the same, as at 30,000 clients. Now a
node that only this client finds at fault counts as a mistake at once, and every wait doubles.

**An idle client costs a node what it did,** about 25 µs a second. That is the heartbeat's one write every 2 s. Only a longer wait to find a cut that
nobody else sees would lower it, and we kept that wait.
