# E3: a JSON Lock or Campaign that the network held up (open)

**How it shows.** A client of the JSON gateway gives up on a `Campaign`, calls again with the same lease, wins and proclaims. Then the first request arrives, without the hang-up behind it.
It overwrites the value or, after a resignation, takes a place again. etcd does the same. By reading, so does gRPC behind a balancer that answers pings itself.

**Narrowed.** We had said that no client of the gateway can be asked whether it still waits. That was wrong for HTTP/2, and those are now pinged as gRPC's are
([X1](bug-X1-copies-that-outlive-their-callers.md)), which costs them a round trip. `TestANodeTakesNoPlaceForAJSONCallerOnHTTP2ThatItCannotHear` failed before. On HTTP/1 a hang-up that has arrived is heeded.

**Why the rest cannot be fixed in a node.** Take two runs. In both, a client wins with some lease and proclaims, and then a `Campaign` with that lease and the first value arrives on a connection of its own.

1. In one, the client has just sent it, and waits. etcd sets the value and answers, and its own election recipe does the same, so Cairn must.
2. In the other, it was sent first. A balancer held it, and now passes it on, not having heard that the client has gone. The value must not change.

The request has no id, time or revision, so its bytes are the same. The balancer acknowledges TCP, answers pings and takes interim responses by itself, the same in both runs.
The API has no message that the client itself must answer. So the node sees the same in both, acts the same in both, and is wrong in one. The marked test is both runs at once.
Only the client can tell them apart: by a new lease, or by calling off an id, as package `client` and the proxy do.

**Not built.** With no balancer between, a node could send `100 Continue` over HTTP/1.1 and wait for the client's kernel to acknowledge it or reset. That would miss a client that has given up without
closing yet, and every balancer. It would also send each client a response that it did not ask for, and wait out a delayed acknowledgement on each call.

**What to do.** After an unknown outcome, revoke the lease and call with another.

**Test.** `TestAJSONCampaignThatWasHeldUpDoesNotOverwriteWhatItsRepeatHasProclaimed` in `internal/etcdapi`, marked.

**Attacked** with real processes, at a node and at a proxy. A `Campaign` of curl's over HTTP/2, delivered late and without its hang-up, left the proclaimed value alone.
Of 1,600 `Lock` calls with random deadlines, no two held the lock at once.
