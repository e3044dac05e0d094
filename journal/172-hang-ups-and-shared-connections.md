The gateway asks the kernel whether its client has gone, and whoever forwards calls passes on 5 KiB of metadata at most. 2027-01-05. Stands.

# Hang-ups, and shared connections

## A JSON call that outlived its client

An outside check shut everyone out with 17,000 unfinished requests to `/v3/watch`. net/http learns that a client has gone only by reading.
The gateway stops reading a stream's body at the first message that it cannot use, and a watch goes on after its last request.

Our first guess was that any body which was cut short would do it. Of 864 such requests, on a node and a proxy, none leaked with authentication
off. It takes a message that is malformed, or refused, as a stranger's is beyond 2 KiB. So does a *whole* body with one more byte after it, since
net/http then stops reading too, and that way also leaks an observer, a campaign and a wait for a lock.

- *End the call when its body fails.* It misses the byte after the body.
- *Always keep reading.* What is read must be kept for the next request, so a client has only to fill the buffer.
- *Ask the kernel,* with `POLLRDHUP`. Chosen. It sees a hang-up behind unread bytes, whatever the route. A call looks after 100 ms, and then half as often
  each time, down to once in 5 s. HTTP/2 needs none of this, since its connection is always being read.

| on `cairn dev`, left open | at e9d9fb2 | now |
|---|---|---|
| of 3,000 malformed watches to a node, and as many to a proxy | all | none after 2 s |
| of the 864, with authentication on | 11 | none |

A malformed watch still gets no answer while its client stays. The look is made only on Linux.

## One caller's headers slowed the whole proxy

A node [rests a connection](111-work-before-authentication.md) whose few bytes stand for kilobytes of headers. The proxy encodes what it forwards
afresh, so a caller's 25 copies of a 2 KB token became just that, on the connection that all its callers share. The gateway's calls share one too.

- *Forward only each key's first value.* One value of 60 KB counts as repeated too, since it spans frames.
- *Let the node spare proxies.* It cannot tell one from an attacker.
- *Refuse what could be counted.* Chosen. Up to 5 KiB of metadata never is, however it is encoded. The gateway also stops forwarding cookies and other
  standard headers, which no call read, so that they do not count.

Beside 60 such callers, another's reads through the proxy took 22.6 ms at the median, and now take 0.7 ms. That is one run of 5 s each, on a busy machine.
A token holds its user's name, so a name of over 3 KB no longer works through a proxy or the gateway.
