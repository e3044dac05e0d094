# known-E3: a late `Lock` without a request id takes a place again (open)

**Found by** a test of the JSON gateway. [Its first page](bug-E3-a-json-campaign-held-up.md) has the attempts that narrowed it, and one that failed: a redirect, on which `curl --fail` went on as if it held the lock.

**The two runs.** In both, a node answers a `Lock` and an `Unlock`, and then a `Lock` with the same bytes arrives over HTTP/1, or from a balancer that ends HTTP/2.

1. The client has just sent it, and waits. It must get the lock, or no lease could lock twice.
2. The client sent it first and gave up, and the balancer held it. It must take no place.

The request has no id, time or revision. Acknowledgements, pings and interim responses end at the balancer. So the node sees the same in both runs, and is wrong in one.

**Also considered.** To give up the place if the response cannot be delivered. The balancer takes the response in both runs. And a node that guessed wrongly would delete the key of a caller that holds the lock, which makes two holders.
The bug never does that: it leaves a key that goes with its lease.

**What avoids it.** A request id, or a new lease after an unknown outcome.

**Test.** `TestAJSONLockWithoutAnIDThatWasHeldUpTakesNoSecondPlace` in internal/server/etcdapi is the second run, and is marked.

**Left to try.** A second reader noted that a refusal is a true answer in both runs. A node could refuse a `Lock` without an id, from a caller that it cannot ping, if that lease has had a place in this queue before.
It would have to remember that, and such callers would need a new lease or an id each time that they lock.

## Why no program can notice

The two runs above give the nodes the same bytes, so a node takes a place in both or in neither. The refusal that was left to try is "neither". It fails the first run, which has no fault in it: a script that locks,
unlocks and locks again with one lease. etcd serves that script, and promises 17 and 85 say that Cairn does. So the late call must take a place, as it does with etcd 3.7.4:
`TestALateLockWithoutAnIDTakesAPlaceOnEtcdAndCairn` and `TestALateCampaignWithoutAnIDUndoesAProclamationOnEtcdAndCairn` in test/compat/clients.

The same holds if each call has an id of its own and both ids have one revision, since nothing then says which was made first. A caller avoids that by repeating or resolving the first id.

## Second reading

**The proof stands** for a call without an id, and for two ids with one revision. Both tests against etcd 3.7.4 pass.

It does not cover a later id that has a higher revision than the late one. A node could then refuse the late call, if it remembered that revision for every place that was given up. That would narrow the bug and not end it,
since a caller whose first call got no answer has seen no newer revision. It was not built.
