# Clients spread, and keep to their zone

Decision: when a node is added to n others, each client moves to it by a chance of one in n+1; given a zone, it draws among that zone's nodes until one is strained. 2027-01-08. Stands, and redoes [246](246-clients-spread-by-rank.md).

## The problem

Nobody moved unless its node failed, so an added node got no clients, and a rolling restart left one node with none. With three zones, two thirds of the clients' bytes crossed between them.

## The options

| | |
|---|---|
| Rendezvous hashing, as in 246 | It has the same shares and moves, but a proxy with three callers no longer deals them out evenly. |
| **One draw whenever there is a new node** | A client keeps only the time of its last draw. Of 3,000 simulated clients on three nodes, 1,200 move when two are added, and none at a takeover. |
| Nodes report their load | A whole fleet acts on one late report, and every change is a message to each client. Not built. |
| **The client judges strain** | It has refusals and the times of its probes already. Each client decides at its own moment, and comes back at a random one. |

A node counts as new from when it is first ready on a connection. If it went by being ready, every takeover would make all nodes new, and move two thirds of the fleet.

`Discover` is off in package `client`, since its guide promised that it uses only the endpoints that it is given. It needs two endpoints because etcd's client makes a connection to one, with the same options, for `Status` and `Defragment`.
The Helm chart runs no proxy, so it has nothing for this.

## Moving a stream

A watch moves at a checkpoint, by the path that the proxy uses to shed one. A watch outlives its token but cannot be resumed without it, so it first asks the next node for its `Status`, and stays if that fails.
A second reader found that a move to a node at its `--max-watches` ended the stream. It now moves on again.

Spreading may make [X6](bugs/bug-X8-when-to-leave-a-slow-node.md) worse.

We did not measure a failover with `--zone`. The client's connections and rules are the same, but one proxy then has all its watches on one node. [571](571-moving-before-the-takeover.md) has what 38,000 cost.
On separate machines six of ten proxies were seen in one zone after a strained start, which may have been the five to ten minutes without a preference.
