*From a branch that never landed. Redone as [671](671-clients-spread-and-keep-to-their-zone.md), which keeps its moves at checkpoints.*

# Clients spread by themselves

Decision: each client ranks the nodes at random, uses the first that is ready, and moves a watch stream at a checkpoint. 2027-01-05. Stands, and replaces the choice by chance in [145](145-clients-that-moved-together.md).

## The problem

A client stayed on a node until that failed. A rolling restart left 300 of them as 202, 98 and 0, and an added learner got none. Package `client` did not
even know of it, since etcd's `AutoSyncInterval` passes over learners.

## The options

- **Nodes report their load, and clients go to the lightest.** The reports are late and everyone acts on the same one, so it needs damping, and views would change all the time.
- **A node ends a connection after some age.** Clients then move for ever, and a `Lock` loses its place.
- **Rendezvous hashing.** It needs no reports and has one resting state, and only the share of a node that comes or goes moves. We built only this.

It evens out numbers of clients, and not their load. A proxy with a few callers used to deal them out in turn, and now leaves that to chance.

## When to move

A unary call costs nothing to move. A watch stream is cheapest just after a checkpoint, when it has nothing to replay. Nodes already send those at random times, 10 to 30 s
apart, and never while a watch lags. So the stream's own receiver makes the move, by the path that a failover takes, and there is no timer and no list of streams.
A compaction brings every checkpoint forward, so the clients that are due to move then do so together. An idle cluster sends none, and nobody's watch moves.

A node must have been ready for 10 s before anyone moves to it unforced. That doubles each further time that it is left, so one that cannot carry its share is tried ever more rarely.

## The leader

Every write waits for the leader, and its death costs least if it moves nobody. But of three nodes, sparing it takes a third of the capacity for watchers, and a follower's death would move half
of the fleet. From five nodes on the others carry at most a quarter more, so there it is ranked last. We did not measure five nodes without that rule.

## What it does

The record has the runs. After a rolling restart 185, 115 and 0 became 94, 102 and 104 within 40 s, and then nobody moved.
With one core a node, the writes that reached a hundred watchers each went from 2,000 to 2,500 a second on three nodes, to 4,000 to 4,500 on five, and 5,400 on seven.
