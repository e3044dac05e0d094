*Logged renewals and their margins are replaced by [455](../455-renewals-leave-the-log.md).*

# G1, W11, X13: key leases behind a slow bucket

**How it showed.** With puts of 2 s and no voters, no keep-alive was answered, and every holder gave up its lease. New holders did so from puts of 1 s (G1).
A grant that was slow (W11) or repeated (X13) answered with a TTL that was mostly spent.

**Cause.** [Page 190](../190-renewals-through-a-lagging-follower.md) made a renewal's TTL true by a margin of at most 5 s, and left grants out.
A renewal waited for its stream's last one, then for the node's, and then for its own commit, so it outlasted every margin. A stream's first began
with the least margin, and so was always made twice, while etcd's client allows it 5 s.

**Fix.**

- A renewal holds up the next, on its stream and on its node, for 200 ms at most. Up to 32 are in flight.
- A margin starts from how long the node's last grant or renewal took, and is two and a half times that, since a commit takes one put or two.
- If two tries in a row outlast every margin, the excess comes off the TTL in the answer. Nothing is promised that is not true.
- A grant has a margin too. One that outlasts it, or is a repeat, is renewed before it is answered. The TTL is 0 if the lease has ended by then.
- A run through the proxy then showed repeated grants that took 25 s. A copy's time limit doubled only if the client's own deadline fired before the node's. Now it always does.

**Turned down.** Taking the delay off every late answer: after a failover a second try is quick, and gives the full TTL. Repeating only the late batch of a stream:
those behind it are then late by waiting, one after another.

**Tests.** `internal/server/etcdapi/lease_test.go` has four, with etcd's client in a synctest bubble. `internal/failover/unary_test.go` has the time limit. Each failed before.
`TestKeepAlivesShareRenewals` still requires
one renewal in flight, with the overlap off, and by default one more for each 200 ms. The original reproductions pass unchanged.

**Cost.** A granted lease ends half a second later, and up to 5 s more while commits are slow or just after a failover. A repeated grant costs a renewal.
While commits are slow a node logs up to five renewals a second. A new holder still gives up if one commit takes about 5 s.

**Attacked.** From puts of 1.6 s, new holders gave up at a node that had made no grant or renewal lately, as when etcd's client sends its grant elsewhere: two tries took over 5 s.
Now, if the second try has not ended 4.4 s after the first began, the first is answered, with its delay off the TTL. `TestNewHoldersKeepTheirLeasesAtANodeThatDidNotGrantThem` failed before.
The grant's margin breaks neither `test/compat/leases` nor the differential test, whose one failure was [E2](bug-E2-a-renewals-header.md).

**Still open (E4).** A new holder gives up if one commit takes over 4.4 to 5 s, as with puts of 3 s. It is told so, and no TTL is false. A renewal cannot be confirmed before it commits.
Answering from what the lease has left was not tried. `TestNewHoldersKeepTheirLeasesThoughACommitTakesOverFiveSeconds` is marked.

**Attacked again.** Answering the first try cost no old holder its lease. With TTLs of 5 to 20 s, and puts that suddenly took 1 to 2.4 s, no TTL was false, and in no case did more holders give up than without it.
With puts of 2 s, a TTL of 8 s was always enough, and one of 5 s never.

**Later.** A commit without voters came to take two puts, which brought much of this back: see [T2](bug-T2-two-puts-outlast-a-renewal.md), which also narrows E4.

**Attacked once more.** A test that is not kept gave commits random delays of up to 12 s, before and after the decision, and lost some answers. Of about 72,000 renewals and 1,900 grants, none was answered out of order or with more time than its lease had.
