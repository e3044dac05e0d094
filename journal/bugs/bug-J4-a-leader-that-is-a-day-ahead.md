# J4: A leader whose clock was a day ahead removed every token's record

**How it showed.** After such a leader had logged its own key, a good token whose signer had stopped was refused by a node with the right time.

**Cause.** A record was removed once the leader's clock and the sender's had both passed it. A leader that sends is both.

**Fix.** The cluster's own clock, by which key leases expire, never runs fast. A record now also stays until that has counted the life which the record had when it was sent.
That is a difference of two readings of one wall clock, so an offset does not matter. Records that are still kept are stepped over, up to 4,096 of them, so that one from a clock that is behind holds up no other.

**First fix, replaced.** No record was removed until there were over 65,536. Beyond that a wrong clock still took live ones.

**Turned down.** Letting only followers ask for removals leaves a single node with none, and two wrong clocks with the bug. Removing only to make room still takes others' live records once one user's share is full.

**Tests.** `TestALeaderWhoseClockIsFarAheadSignsNobodyOutOfOtherNodes` and `TestALeaderWhoseClockIsFarAheadSignsNobodyOutThoughManyTokensAreOnRecord` in internal/server/etcdapi each failed before their fix.
In internal/kv/store, the test of removal now requires all three clocks, and there is `TestARecordFromAClockThatIsBehindHoldsUpNoOthersRemoval`.

**Cost.** A record has one more number, under a new tag, so the store's meta and the peer transport have version 6. An expired record stays longer by the time that the cluster had no leader.

**A tester broke that fix** at 710dbe3, with real processes, one of whose `time.Now` was offset. The offset does matter. A leader that was 15 s ahead, with a TTL of 20 s, extended a token so far that the other nodes
logged none of its later uses, and then removed the record. A node with a right clock refused the token 10 s after its last use. It passed with no offset, and with the first fix.

**Third fix.** A node goes only by its own last extension in deciding whether to log a use, and the store keeps a record longer even if its expiry does not grow.
`TestATokenInUseOutlivesARecordThatALeaderWhoseClockIsAheadMadeOfIt` failed before. A busy token now costs ten records in each TTL for each node that it is used on, and one after each restart of such a node.

**The third fix was attacked** at a30f388, with real processes. The case that broke the second passed. With a TTL of 10 s and the first leader 3, 8, 11 or 100 s ahead, 96 tokens were used 1,355 times at random nodes.
No node with a right clock refused one within the TTL of its last use.
