# What a client may hold

One client must not exhaust a node, yet one Kubernetes API server opens tens of thousands of streams on a connection, and
a proxy or a benchmark brings a whole fleet from one address. The options were weighed on paper.

- **Per connection.** Escaped by dialling again.
- **Per user.** There are none while authentication is off.
- **Per address, with a number for each.** Eight flags, and four of them wrong behind a proxy.
- **Per node, and three quarters of that per address.** Chosen: four flags, and two atomic adds to take or release.

gRPC's own `MaxConcurrentStreams` makes a client wait in silence, so it is not used.

**A response outlives its call.** The handler returns once gRPC has queued the bytes, so a client that asks for large
ranges and reads nothing holds memory and no call. A large response is therefore encoded into a buffer whose "pool" is
the client's account: gRPC gives it back when it has been written or dropped.

**Sockets stay bare.** The plain way to count connections is a wrapper with a `Close`. But gRPC 1.85 lends a read buffer
only to a `*net.TCPConn`, and keeps 32 KiB for each idle connection of any other type: 375 MiB for 12,000. A stats
handler would tell of closing, but is called several times in every call. So once a second the server asks each socket
whether it is closed, which takes no system call.

**One TLS port, two protocols.** Plain connections are told apart by peeking at their first bytes. Under TLS, curl would
choose HTTP/2 and reach the gRPC server. Preferring `http/1.1` in ALPN sends it to the gateway, and gRPC clients offer only `h2`.

**Not solved.** gRPC reads a whole request before any of our code can weigh it, so half-sent requests are bounded only by
2 MiB for each stream. Reserving that much for each call would refuse an ordinary burst of a thousand. (Solved since, by a
transport of our own that charges for a message as soon as its length is known. That also did away with the two tricks above, of the
buffer and the bare sockets.)

**A response is weighed before it is built.** At first it was weighed afterwards, and one small transaction could nest thousands of
ranges over all the keys. Now a range tells a scale of each key that it walks and of its messages before it makes them, and the scale
reserves that from the account, 32 KiB or more at a time. All of it must fit, where a request may overshoot the limit: a request has
a bound of its own, and one overshooting response would shut everyone else out. Refusing two transactions of 3.6 million keys each
allocates under 64 MiB (`TestAHugeResponseIsRefusedBeforeItIsBuilt`). A fixed cap on one response was the other way, but a thousand
just under it do the same harm. The gateway had a hole of its own: it reads a response at once, and then holds its JSON for a
client that does not read. That is charged too.

In a profile of a compare-and-set over loopback, client included, the counting has about 0.2 s of 21, and allocates nothing:

    go test ./internal/server/etcdapi -run - -bench CompareAndSet/anon -cpu 1 -benchtime 15s -cpuprofile cpu.prof
