# clients-E1: with gzip, an etcd behind the balancer confirmed the writes of package `client`

**Found by** an independent test of the clients, with real processes.

**How it showed.** HAProxy in `mode http` had three nodes and an etcd behind it. Of 100 confirmed puts, 34 were only in etcd.

**Cause.** The guard is an encoding that etcd does not know ([960](../960-an-encoding-in-place-of-a-path.md)). It was named as the connection's compressor, which gRPC lets any call overrule, with `gzip` or `identity`.

**Fix.** The interceptors overrule such an option, for calls and streams. With `client.DialOptions()` a program can still put an interceptor or a compressor after ours. So the encoding is also named by per-call credentials, which no option removes, and whose header gRPC sends last. A node goes by the first header if that is `gzip`, and gRPC's server by the last.

**Options and wrong guesses.** Credentials alone would have kept gzip. But gRPC only happens not to filter that header, and a program may be built with a later gRPC that does, so the guard would vanish in silence. To check the cluster's id in each response comes too late for a write, and misses errors. No picker or stats handler can see a call's compressor and stop it in time.

**Tests.** `TestNoEtcdServesACallThatABalancerTakesToIt` in internal/server/proxy tries nine ways to name an encoding, with puts and watches. All nine failed before.

**Cost.** Package `client` no longer compresses when it is asked to. Each call has one more header, of a byte once it is indexed. A program whose own interceptor names gzip after ours needs nodes of this release.
