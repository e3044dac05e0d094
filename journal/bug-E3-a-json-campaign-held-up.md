# E3: a JSON Lock or Campaign that the network held up (open)

**How it shows.** A client of the JSON gateway gives up on a `Campaign`, calls again with the same lease, wins and proclaims. Then the first request arrives, without the hang-up behind it.
It overwrites the value or, after a resignation, takes a place again. etcd does the same. By reading, so does gRPC behind a balancer that answers pings itself.

**Why it cannot be fixed here.** The node sees the bytes of a new call on an open connection, and a new call with that lease must set the value. HTTP/1.1 has no way to ask
whether the client is still there. A hang-up that has arrived is heeded ([X1](bug-X1-copies-that-outlive-their-callers.md)).

**What to do.** After an unknown outcome, revoke the lease and call with another.

**Test.** `TestAJSONCampaignThatWasHeldUpDoesNotOverwriteWhatItsRepeatHasProclaimed` in `internal/etcdapi`, marked.
