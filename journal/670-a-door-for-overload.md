# A door for overload

Decision: each node and proxy bounds its own writes under way once their queue goes on growing, and refuses the rest with no goroutine. 2027-01-08. Stands, and adds to [57](57-overload.md).

## The problem

[57](57-overload.md) measured with a generator that holds arrivals back at 20,000 in flight. `bench overload` holds none back. Offered twice its capacity by callers with a deadline of 4 s, the cluster did not level off.
With three nodes on one core it went from 13,500 writes a second to none, changed leader again and again, and had confirmed nothing 90 s after the offer had ended.
The leader refused what had waited 1.5 s in its line, but most of the queue was elsewhere. A write whose caller has gone costs more than one that is served. That generator also repeated at once what had timed out, which kept it going.

## The options

| | |
|---|---|
| Only shorten the leader's 1.5 s | It sees neither a follower's lag nor the sockets, and its refusal costs a trip and a goroutine. Kept as a backstop, at 0.8 s for a line of over 5,000. |
| A fixed bound on writes under way | Any that suits 5,000 a second refuses a burst or a failover at 100,000. Not built. |
| Refuse by the delay, as CoDel does | After a failover every write is late, and so is every one of a heavy closed loop. Not built. |
| **Refuse when a long, slow queue goes on growing** | A burst and a failover shrink, and a closed loop stays level. |

## Each step

Three nodes on one core of a busy machine, one run each, so a difference of ten points is noise. The share is of the closed loop's rate.

| change | heartbeats | the fleet's writes |
|---|---|---|
| the door alone, never below 5,000 writes | collapsed: 200 to 400 KB stood in each socket, and one door never narrowed | |
| a reader's turn grows when giving way is slow | 42%, well after 0.75 s | |
| the least limit falls to 1,000 while the leader turns writes away | 50% | 63%, not well after 6 s |
| a pause of 5 ms after a small batch of refusals | 57% | |
| a limit of 0.1 s of work, at least 500; capacity also measured afterwards, which is 7 of the points | 75% | |
| puts are refused undecoded, which spares about a quarter of a refusal by the profile | not run | 45% and 89% |
| large writes pass the door too; turns go by time | not run | 69%, well after 4 s; with gRPC's client it collapsed |
| longer turns for a reader that is 250 ms behind; the generator no longer repeats at once what has timed out | not run | with gRPC's client 55%, well after 4.75 s |

The last row has two changes, and we did not separate them. [The figures](1221-figures-since-v0.4.0.md#overload) from a machine that ran nothing else are in the guide. There the old build, in one run each,
fell to 40% of its capacity for heartbeats and to half for the fleet's writes, and both runs were given up.

## Wrong guesses

- That the queue would be where a node can count it. A reader gave way after 128 calls, and everything else ran for 10 ms, so it stood in the sockets. With large values that was 3.5 MB in each.
  The client's window updates stood behind it, and 10,000 responses waited for them.
- That etcd's 5,000 would do as the least limit. Three nodes then hold a second of work, and compares go stale. But under a lower one, a closed loop that repeats what is refused keeps the door narrow for ever. Hence the trials.
- That the nodes' doors would protect a proxy. One that was short of processors queued until nothing was in time, and the nodes were idle.
- That allowing for the time of a commit would cover a cluster without voters. A second reader gave a lone node 3,000 writes a second and puts of 2 s, and the door refused 83%. It now stays open without voters.
- That repeats need no bound. A proxy makes one of every write that takes 2 s.

## A leader killed at 100,000 writes a second

The p99 of 4 to 9 s after a gap of 0.2 s was the generator's: its lean client dialed the dead node again for every third call. In our run no call was seen to be refused, and it stood at its own bound of 20,000 in flight.

## What is left

A refusal costs about a sixth of a small write's processor time, and more of a large one's, whose bytes must be read. Where the nodes' processors are the limit, nine tenths is therefore about the most that can be had.
A smaller window on each connection, and a refusal at the headers, would keep a flood's bytes at its client. That is the next thing to try. A proxy on a quarter of a core still collapsed, with its queue in its sockets.
Package `client` answers a refusal by waiting, so an open loop piles up goroutines in the caller. It now repeats 32 at a time, where each waiting write used to be sent some ten times in two seconds.
