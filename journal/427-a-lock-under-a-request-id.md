# 427. A lock under a request id

**The problem.** A JSON `Lock` that the network held up has the same bytes as a new one, and took a place again ([E3](bugs/bug-E3-a-json-campaign-held-up.md)). Only its client can tell them apart.

| option | why, or why not |
|---|---|
| Document `cairn-place-id` | Each copy needs its own id, and the last must be resolved first. No shell script would get that right. |
| Let no lease queue twice for a name | Every client locks twice with one lease. |
| Join by one ordinary write under the call's id | Chosen. It needs no new command, ping or compare. |

**The design.** With an id, joining is a put with `prev_kv`. A repeat gets the first response, which has the key's creation revision, and waits on that place. If the place has gone, it fails as etcd's does.
A call with no lease gets one under an id that is hashed from its own. The gateway takes the id without the `Grpc-Metadata-` prefix, since ignoring that spelling would be silent, and it serves `Resolve`.

**Such a place is never withdrawn.** Copies share one put. If one that gave up deleted the key, another might already have been told that it holds the lock, and there would be two holders.

**What could not be deleted.** We had hoped to drop `failover/place.go`, `store/vacancy.go` and the ping, by having the proxy add an id to every `Lock`. But etcd's callers expect to leave the queue when they hang up,
and callers without an id would lose promise 33. So the old path stays for them.

**Tests.** `lockid_test.go` in internal/server/proxy runs at a node and a proxy. The marked `TestAJSONLockThatWasHeldUpDoesNotTakeAPlaceThatItsRepeatHasGivenUp` asked for the impossible, with no id.
Its claim is now `TestAJSONLockThatWasHeldUpTakesNoSecondPlaceUnderItsID`. Two tests in test/compat/clients show that etcd 3.7.4 takes a late `Lock` or `Campaign` without an id just as Cairn does.
