# JSON over HTTP/2

Decided on 2027-01-05: TLS prefers `h2`, and our transport passes each request that is not gRPC to the gateway. Stands.

The client port preferred `http/1.1`, on the guess that whoever offers both has come for JSON. HAProxy offers both, and so does gRPC's Go
client if it shares a `tls.Config` with net/http. Through HAProxy 2.6 with `alpn h2,http/1.1`, a put got `404 page not found`.

Preferring `h2` is one line, but curl and Go's HTTP client offer both too, and [our transport](08-our-own-transport.md) answered all but gRPC
with 415. The first two options were weighed on paper.

- *Give every such connection to net/http's HTTP/2 server, and pass gRPC on from there.* All traffic through a load balancer would leave the fast path.
- *Look at a connection's first request, and give the whole connection to one server or the other.* HAProxy sends all its clients' requests down
  the same connections, so the first says nothing of the rest.
- *Decide for each request.* Chosen. Such a request is a call like any other, so it has the same flow control and the same charges. That took about 190 lines,
  and costs a gRPC call a few comparisons with nil.

What TLS agreed on is not always what the client speaks. Go's HTTP/1 client offers `h2` if its configuration was shared, and then speaks HTTP/1.1.
That used to work by luck, and preferring `h2` would have broken it. So after the handshake the node looks at the first four bytes, as it does
without TLS.

`go test ./internal/server/etcdapi -run EveryOffer` tries five offers in four ways each. Eight of the twenty failed before, and none does now. By hand,
through the same HAProxy with `http-reuse always` and a check of `/health`, a gRPC put and a JSON range both worked, and so did curl over either version.
