# A review of tokens, repeats, JSON over HTTP/2, and the tests that changed with them

Keep all three designs, mend five faults in them, and restore four tests. 2027-01-05. Stands.

The work of pages [105](105-what-a-repeat-is-told.md) to [113](113-many-watches-on-one-key.md) was read by someone who wrote none of it.

## What was wrong

Each has a test that failed first: `go test ./internal/server/etcdapi ./internal/server/grpcserver -run 'Trailers|BadHeader|JSON|CanWatchAgain'`.

- **One JSON request with trailers ended its whole connection.** Behind a load balancer that is every client's calls and watches.
- **A JSON put with a malformed or oversize header got `200` and an empty body**, and was not applied. The refusal was written as gRPC's.
- **A JSON request kept headers that it was not charged for**: a path and a user agent, up to 64 KiB for each stream.
- **Events that waited as JSON were not counted anywhere.** The gateway took in each revision whole for a client that never read, and its windows could grow to 16 MiB a stream.
- **etcd's Go client could be left unable to watch, for good.** It signs in again for each stream, so the token of its watch stream goes idle however busy the
  client is. A day later every new watch was refused, for as long as an old one kept the stream open. The first is still refused, as with etcd. The second now ends the stream, and the client
  comes back with a new token. Letting an open stream keep its token alive would have let a stolen token live for ever.

## What was not

These were checked by reading, and not by new tests. No way was found to make a token from what is stored, or to have a legacy one accepted
without an older node running. A repeat is looked up under its own sender's name. A stranger finds only ids from before there were users, and a
stale token only its own user's, and both need the 16 random bytes. No path was found on which a repeat of an applied write is told that it was not.

Two things were left. A *leader* whose clock is ahead by more than the tokens' TTL removes every token record, since it is then both of the clocks
that must agree. Running nodes log their keys again, but clients whose signer has died must sign in again. And a thousand large requests at once on one slow
connection can each fall below 16 KiB in 10 s, and be ended as stalled though the connection is busy.

## The changed tests

Where a mistake is named, it was planted with `go test -overlay`.

| test | verdict |
|---|---|
| `TestARequestIDIsItsSendersAlone` | As strict: the error is still matched exactly. Fails if receipts ignore their owner. |
| `TestTheLeaderHasTheLastWord` | As strict. Fails without the check after the verdict. |
| `TestAHugeResponseIsRefusedBeforeItIsBuilt` | Stricter: it now wants the exact revision. |
| `TestTheRequestsKeptAreBounded` | **Weaker.** Its successor no longer refused a grant in a flood without users, or saw that flood forgotten. Leaving such grants unbounded passed the tests of floods. `TestAFloodWithoutUsersIsBoundedAndThenForgotten` restores both, at the new bound of 1.5 million. |
| `TestATokenLastsUntilItsReasonEnds` | **Weaker.** It no longer looked at the caller whom a legacy token stands for, so one who outlived a new password would have passed. Mended. Expiry has moved to two tests in `etcdapi`. |
| the store model's keys-only line | As strict. Fails if the lease is dropped. |
| the differential test's `withLeases` | As strict, by reading: every field is still compared, and 3.7's own answer is pinned among the edges. |
| the two tests of charging in `rpc` | Stricter: an announcement now has an upper bound, half a message has both, and the refusal must come at 32 KiB and not 100. |
| `TestALeaseIsCheckedOnce…` | As strict. Fails if each put checks the lease. It counts allocations, so a walk of the keys that makes none passes, as it did before. |
| the watch seeds with a small `MatchesMax` | **Weaker.** Twenty of the forty seeds no longer ran with the default. All do again, and those twenty run a second time. |
| the floods' harness | **Weaker.** Dialling again was right, but the small send buffer cut what could wait for the node. It is gone, and the attacker saves processor time by batching its writes instead. Two floods were added: see [157](157-the-run-queue.md). |
