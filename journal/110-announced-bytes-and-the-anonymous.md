# Bytes as they arrive, and little for the anonymous

Charge a request for what has arrived, time out one that stalls, count by user, and keep anonymous calls in a small ledger of their own. 2027-01-05. Stands.

[Page 86](86-what-a-client-may-hold.md) charged a message in full as soon as its length was known, "so that one which is never finished counts
too". That made five bytes worth 2 MiB. It also let two addresses fill a node, since each could have three quarters, and it forced a stream's
first 16 KiB into the count, so that one address could pass its share.

Each attack is a test in [test/abuse](../test/abuse), beside a bystander who signs in from 127.0.0.1 once it is under way, and then writes and
watches. The machine had 32 cores and a load average of 60 to 130 from other work, so read the times as orders of magnitude.

    go test ./test/abuse -v -full -run 'NeverFinished|SayNothing' [-binary OLDER]

| attack | at 1753ed3 | now |
|---|---|---|
| 800 puts from each of two addresses announce 2 MiB | the bystander is refused | served, p99 7 to 11 ms |
| 20,000 watch streams from one address announce 16 KB, under a limit of 256 MiB | refused | served, p99 5 ms |
| four addresses really send all but the last byte of 100 puts of 1 MiB, under 64 MiB | refused | served, p99 6 to 8 ms |
| 300 bodies of 3 MiB stop short at the gateway, under 64 MiB | served, but the node holds 2,080 MiB | 68 MiB, or 242 MiB without users |
| 600 connections from six addresses say nothing, under a limit of 100 | refused | served |

## The choices

**A stall, and not a deadline.** A deadline for a whole message would fail a slow link, and any progress at all would let a byte in ten seconds
hold 2 MiB. So a message must grow by 16 KiB in each 10 s. It is timed only while its handler waits for it. Before that it may be our own
flow control that holds the client up.

**Charging as bytes arrive is not enough.** It only makes the attacker send the 64 MiB, which is the third row. These were weighed on paper for the last quarter of a limit:

- A fixed small allowance, such as 1/256 of the limit. Then 64 addresses fill it, and an honest list of 10 MB fails once one user misbehaves.
- A fixed fraction of what is free, as in a switch's buffers. What is free then shrinks geometrically with the number of attackers.
- A fraction that shrinks with what is free. Chosen: the second client gets 38% of the quarter, and after 100 greedy ones there is still room for a
  small request under a limit of 64 MiB (`TestGreedyClientsLeaveRoomForAModestOne`).

The first version refused an honest read of one 1 MiB value under a limit of 4 MiB, and an existing test said so. A client that holds little may now
overshoot its allowance, but not the limit, by one value.

**By user.** An attacker and a victim behind one proxy, or on one machine, share an address. Page 86 turned users down because there are none while
authentication is off. That is a reason to fall back on the address, and no more.

**Signing in is anonymous too.** A small shared pool for the anonymous would by itself make it easier to shut everyone out: fill the pool, and nobody gets a
token. So each connection also has room for four anonymous calls of its own. That moves the attack to the limit on connections, where a newcomer now takes
the place of the oldest connection that has never made a user's call, from the address that has most of those.

**`/readyz` still says ok** while clients are refused. If it failed, an attacker could take every node out of a load balancer at once.

## The peer port

It admitted 256 handshakes and closed any more, so 300 silent sockets kept a restarted node out. It now closes the oldest from the busiest address, with
the same code as above. That alone seemed too little: an attacker on the peer's own address who dials again at once turned over about 8,000 sockets a second
on each node here, which gives a handshake 25 ms. So sockets that have not finished a TLS greeting are counted apart from those that have. Under 300 such sockets on
each port, a restarted node was not ready in 5 s at 1753ed3, and now is (`-run PeerPort`). Whole greetings from a peer's own address can still delay it.
