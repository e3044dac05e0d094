# No single request or path holds anything up

Decision: `bucket/internal/remote` repeats silent requests within a budget, and has its own dialer, for all three clouds. 2027-01-10.
All figures are single runs of an outside reviewer's scripts, on loopback and three busy cores. "Before" is that reviewer's, on v0.4.0.

| | control | before | after |
|---|---|---|---|
| one get hangs: an empty node is ready | 1.1 s | 16 and 19 s | 1.6 s |
| one get hangs: a watch from an old revision is current | 0.26 s | 16 and 17 s | 0.87 s |
| the first of two name servers is silent: the gap in writes after a kill | 0.08 s | 5.3 to 7.3 s | 0.17 s |
| one of eight addresses is silent: the same | 0.08 s | 2.3 and 2.7 s | 0.21 s |
| the first name server is silent from the start: `cairn init` | | 6.3 s | 1.5 s |
| credentials are revoked early | | no write reaches the bucket in 45 s | it does |

## Repeats

A request that has moved no byte for 0.6 s, or for twice what is usual for its kind, gets a second copy on a new connection.

| option | why not |
|---|---|
| A shorter stall timeout | On a store that takes 2 s, no request would ever end. |
| Repeat in the HTTP transport | It cannot repeat a get that stops in its body. |
| Repeat after a total time, as AWS advises | A large object on a slow link would always be sent twice. Silence does not depend on size. |
| Repeat every put | A copy can land after the call has succeeded, which would put an old record of a node over a newer one. So the caller must allow it, and does for objects whose contents never change. |
| Repeat the head's put | The protocol already sends copies of it and of chunks, and knows what each outcome means. |

Parts of a draft, and all encrypted objects, are put only if absent. A copy may then be refused because the first has landed. So the call reports a failed condition only if
every copy got that answer, and otherwise an unknown outcome, which its callers already handle.

A copy that loses may still be reading the caller's bytes, which the caller reuses after a success. The transport therefore cuts off a request's body before it returns.

A budget of 32 copies, refilled by one for ten successes, bounds the extra load. Only one copy of a put is in flight at a time, since bytes that wait in buffers on a slow link look like silence.
**The limit:** if more than 32 requests hang at once and none succeeds, the rest wait for the stall timeout. So do puts over an ETag and nodes' records on a dead connection.

## Lookups and addresses

| option | why not |
|---|---|
| A cache with a time to live | Go's resolver does not tell it, and a store that has moved would get requests at its old address. Each connection looks up afresh, and takes the old answer only after 0.1 s. |
| Remember dead addresses | A random order and a stagger of 0.25 s cost little, and need no state. |
| Keep eight connections warm on each follower | S3 closes an idle one after about 20 s, so that takes 1.4 million billed requests a month for each node. Without the lookup and the dead address, a cold connection costs only its handshakes. TLS sessions are now resumed. This was not measured. |

## Credentials

A denial has them fetched again at once, and then after pauses that double to 16 s, since a missing right also gives denials. That is tested for S3 and GCS.
**A wrong guess:** that a new Azure credential would fetch a new token. For a managed identity the SDK's cache belongs to the process, and the test failed. Azure's other sources are not tested.
A session of S3 Express is not renewed by this either, unless the credentials beneath it change. It lasts five minutes.

## Slow listings

A page that took 20 s met the stall timeout, so nothing was ever deleted, and the request that was waiting made the leader unready. The listing of a whole folder of history is now a *survey*:
a page may take three minutes, and only its outcome counts for readiness.
In 75 s with such pages, v0.4.0 deleted no chunk and was unready in 29 of 75 samples. This build deleted 21, and was never unready.
To delete by the difference between two heads would need no listing, but the rules that spare
other attempts at a chunk are stated over a listing, and were left alone.

[970](970-trying-the-stores.md) found five faults in this, and lifted the limit of 32 requests that hang at once.
