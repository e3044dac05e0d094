# 1151. Renewals wait for company

Decision: periodic renewals of key leases leave a node in one batch each 10 ms at most. 2027-01-10.

## The problem

An outside load had found the fleet's p99 three times as high while its machines kept key leases, and eight times while many expired. That load is not in the repository, so `bench fleet --key-leases --lapsing` was written from its description.
On eight cores for everything it gave 8.6, 19.5 and 55 ms. **On 32 cores it does not show the gap,** even with v0.4.0. So either that load was burstier or its machine fuller, and the goal is met here without having been shown to be missed.

What both show is the cost. 3,600 renewals a second took 1.5 cores, or 400 µs each. They come evenly, so nearly each had a batch of its own: two goroutines, a step and a packet at either end, and on the leader a probe of both followers.

## What was done

A stream's renewal is *routine* if it comes 400 ms or more after that stream's last answer. A batch of only those leaves 10 ms after the last at the soonest. Any other renewal goes at once, and takes them along: somebody waits for a stream's first, as with `KeepAliveOnce`.
No rule of the leases changes, since the wait comes before the trip from which the margin counts. A holder that renews within 10 ms of its deadline is that much later.

One run of each on 32 cores, with this change alone:

| | p99 without, ms | with | cores without | with |
|---|---|---|---|---|
| no leases | 7.9 | 8.8 | 3.71 | 3.78 |
| a TTL of 10 s | 10.0 | 7.6 | 5.24 | 4.12 |
| a TTL of 5 s, and a quarter lapse | 8.7 | 9.2 | 5.03 | 4.37 |

The p99s are within the runs' spread. The cores are not, and a second pair on a busy machine agreed: 4.73 and 4.40.

Pacing the expiries was considered and not built. A wave is as wide as the grants that made it, so a stint of the leader's ends a few dozen leases at most.
