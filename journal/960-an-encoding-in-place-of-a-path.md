# 960. An encoding in place of a path

**The problem.** [931](931-calls-through-a-balancer.md) put `cairn.addressed.` into the path of every call, so that an etcd behind a balancer cannot serve it. The manual promises that interceptors
"are set as they always were". But one that follows `client.DialOptions()` saw the new names, and so did every stats handler. An interceptor that acts on `/etcdserverpb.KV/Put` stopped acting, in silence.
Behind an nginx that routes by path, the proxy failed every call with `the response has no gRPC status`. And a balancer that forbids a path, such as `/etcdserverpb.Auth/`, could be got round by the second one.

| option | verdict |
|---|---|
| Change the path below all interceptors | gRPC has no such hook. A picker may set the authority, but no other reserved header. |
| Name an encoding in per-call credentials | It copies nothing, but works only because gRPC forgets to filter those headers. |
| Register a compressor | That is for the whole process, so an etcd that is embedded in it would take the calls. |
| **`grpc.WithCompressor`, with one that changes nothing** | Chosen. It is deprecated, but supported throughout gRPC 1.x. |

931 turned this down for its copy. That costs package `client` about 0.5 µs for a request of 256 bytes or 8 KB (`BenchmarkAddressedEncoding`, on a busy machine).
The proxy only sends the header, and a node copies nothing. The server's second table of methods is gone.

A wrong guess was that a stranger always names the encoding. One that lacks the service says `unknown service` first, as etcd does to `Resolve`. `TestNoEtcdServesACallThatABalancerTakesToIt` caught that.

## A second ticket for the same copy

A ticket was drawn whenever gRPC picked a node. So if a program's own interceptor sent a write again, both copies had good tickets, and the first could be applied after the second had said that its compare failed.
A later copy now gets serial 0, which no node takes, and the write goes on as a repeat. To mark that copy as a repeat was the other way. But the client would then have taken its refusal for that of a sole copy.

## A fresh id that was too old

Since [935](935-what-a-repeat-may-see.md) a `Campaign` is refused if its id is older than the value that it would replace. `NewID` took no revision from the response to a write under a stored id.
So the third `Campaign` of one lease was refused, with a fresh id each time, for up to ten seconds. The revision for new ids now never goes back, and any response raises it.
A repeat's response still does not make that revision count as recent.

**Tests.** `TestInterceptorsTracesAndBalancersSeeEtcdsMethodNames`, `TestACopyThatAnInterceptorHasSentAgainDoesNotContradictItsAnswer` and `TestANewIDIsNoOlderThanAWriteUnderAStoredOne` each failed before.

## Behind real balancers

The checker recorded three runs of 70 s, with each node killed once. Calls went through proxies and package `client`, behind nginx and HAProxy in both modes, and through the proxy of v0.4.0.
nginx routed by path, repeated failed calls, and sent one call in 19 to an etcd 3.7.4, which served none.

| seed | verdict | why |
|---|---|---|
| 9603 | failed | HAProxy's health check was set up wrongly, and a put by hand broke `no-gaps`. The other two causes were probably those of the next run. Its record was not kept. |
| 9604 | failed | The relay's `AutoSyncInterval` led it to advertised addresses that the setup had left dead, which broke `recovery`. `promises record` takes every endpoint for a node, so it took a proxy's withdrawn places for ended leases. |
| 9607 | passed, with 30,981 writes | The relay did not sync, the recorder was told which endpoints are proxies, and the bug below was fixed. |

The places were withdrawn so often because the proxy lost its connection ten times a second, as that of v0.4.0 did too. nginx answered its probe with a page of HTML, which the proxy read as a compressed message.
A 502 would have done the same. Such a page now fails only its own call (`TestABalancersErrorPageFailsOnlyItsOwnCall`).

nginx also ends the stream of views at a node's heartbeat, every 30 s, since it takes no answer to a ping that it did not send. The client opens another, and no call was seen to fail for that. It was left as it is.
