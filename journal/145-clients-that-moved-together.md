# Clients that had once moved together did so for ever

Decided on 2027-01-05: a client that loses its node picks the next by chance. Stands.

## The problem

One death cost package `client` half a second. But when the busiest node died again and again, 90% or more of the fleet was soon on one node,
and its death cost 1.2 to 1.6 s. In one death of fifty, 61 calls failed. [The record](runs/run-2027-01-05-dead-machines.md#after-clients-were-kept-spread) has every run.

## Our wrong guess

We thought that clients had not yet connected again to the node that came back, since an attempt can wait seconds to repeat a lost packet.
So a pool now dials afresh when a survivor hears from that node again (0714a2b). That is worth having, and it changed nothing here: the shares still rose to 0.83
to 1, and the median after a follower's death was 1.45 s. A log of one client's states then showed it connected to all three nodes before every death.

## The cause

Each pool dealt out its nodes in turn, from a random start, and used the same counter when a node was lost. With two survivors only the counter's parity
matters. Clients that had chosen the same node therefore had the same parity, and made the same choice at the next death too. Groups could merge and never split.
A move is now a fresh draw (f6cd7d7). The busiest node's share settles near two thirds, as arithmetic says that it should when the busiest always dies.

| twelve deaths of each | leader: median (worst), s | follower | failed calls |
|---|---|---|---|
| in turn | 0.81 (1.76) | 1.45 (3.10) | 200 |
| by chance | 0.47 (0.62) | 0.45 (0.71) | 0 |

We did not build moving clients back to a node that has returned. It would bring the share to a third, at the cost of moving streams off a socket that stays open.

## The failed calls

This time the log had the error, which was `no leader`. The same client log showed that a node which comes back first reports all the others as silent,
and that the pool suspected them on its word. We think that a few clients then left a healthy node and landed on the returning one, which turned
away those that required a leader. We did not catch that in the act. The same commit closes both steps: a node's first view is no longer news, and `no leader`
is passed on only when three attempts in a row have been told so. No call failed in 24 deaths afterwards, but at the earlier rate of two in 74 that proves little.
