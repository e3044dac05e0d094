*From a branch that never landed. Not repeated on today's code. It is where work on ten times the load should start.*

# Ten times the fleet, through proxies

Decision: ten times the fleet takes both learners and proxies, and relays stay until a run shows whether they earn their place. 2027-01-05. Stands, and the target is still missed.

## The problem

[Last time](215-six-million-keys.md) 12,000 writes a second held, the long run did not finish, and package `client` collapsed. We blamed the packets: ten deliveries
a write are ten packets on 30,000 connections. A proxy beside each generator puts them on a few. The record has every run.

## The options

These are steps of 12 s, with all the watchers and a seventeenth of the keys. Each ran once.

| | the highest rate with a p99 of about 1 s or less | what stopped it |
|---|---|---|
| package `client`, seven nodes | 15,000, barely | packets, which the tunnels dropped |
| proxies, three voters alone | 10,000 | bytes: three links carry all the events |
| proxies, seven nodes, no relays | 20,000 at 0.13 s; no more was tried | |
| proxies, three voters that relay to six learners | 25,000, though 20,000 gave 1.8 s | the two relays' links |
| proxies, five voters that relay to four learners | 30,000, on seven generators of eight | |

**We guessed that proxies might replace learners. They cannot.** A proxy saves packets and connections, but each watcher's copy of an event still leaves a node. Only more nodes add links.

**Relays are in doubt.** They were made when the leader had clients. From five nodes on [it has none](246-clients-spread-by-rank.md), so relaying moves bytes from the one link without
clients to links that have them. With three voters the relays sent twice what the leader did, and in our only pair of runs they lost. But that pair was at a rate at which the default would
not have relayed. At 30,000 a second a leader of nine would send about 500 MB/s by itself, which only the best of these links carried, and we did not run that.
So they stay until it has been run. They should go if a leader's link can be taken to carry that, as one of 10 Gbit/s can.

## What the long runs gave

**15,000 a second held for ten minutes on all 6,000,000 keys, through the death of the leader's machine, with a p99 of 0.17 s.** A list of an eighth of the keys and a
compaction did not show in it, and an empty node voted after 22.5 s. That run had three times the default `--recent-bytes` as well as a lower rate than the next, so it does not say which helped.

At 20,000 the first 200 s were good, and then it got steadily worse, to a p99 of over a minute. In the order in which we would mend them:

1. **Watchers that fall behind can stay behind.** One node had exactly 1,664 lagging watchers for over five minutes. They got every event, seconds late, and it read about 85 MB/s from
   the bucket for them. We infer that their pass never reached memory: the default `--recent-bytes` is about 3 s of such writes, and the bucket trails by nearly 2 s of those.
   A stream with a lagging watch gets no checkpoint, so those clients did not leave the node when it became the leader either. The log's account
   already reserves 1.5 GiB at this size, so the default could be that at no cost in reserves.
2. **A full disk.** The values take four fifths of these disks. In two profiles of a leader, marking the live ones took half a core and a whole one. A new leader also begins a snapshot, which pins
   replaced values, and its disk was full within 45 s.
3. **Overload feeds itself.** Late writes to a hot key fail their compares, and are sent again with their values. The leader's step took 0.7 cores for 16,000 confirmed writes. A pause cured it:
   the same cluster then carried 20,000 through a second death at under 0.5 s.
4. **A node that falls behind gives its clients to the rest,** and gets none back for 10 s or more. If the rest are its relays, they then feed it more slowly.

Our one long run at 30,000 was spoiled by the benchmark. A generator attached its watchers at its own last revision, so those that had waited for the others began with a storm.
They now attach at the revision of the meeting. Earlier runs with several generators had that storm too, in proportion to the wait.

## Not measured

A paged list of all 6,000,000 keys, and 30,000 writes a second on all of them from a fair start.
