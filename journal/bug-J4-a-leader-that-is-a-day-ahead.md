# J4: A leader whose clock was a day ahead removed every token's record

**How it showed.** After such a leader had logged its own key, a good token whose signer had stopped was refused by a node with the right time.

**Cause.** A record was removed once the leader's clock and the sender's had both passed it. A leader that sends is both.

**Fix.** Removal only frees room, since an expired record admits nobody. So none is removed until there are over 65,536. Beyond that, the earliest to expire go first, as before, and a wrong clock can still take live ones.

**Test.** `TestALeaderWhoseClockIsFarAheadSignsNobodyOutOfOtherNodes` in internal/etcdapi.

**Cost.** Up to 6 MB of memory, and 2 MB of a snapshot, for expired records.

**Attacked.** By reading only, and nothing found. An expired record admits nobody, and those that are kept are too few to use up a user's share.

**Still open.** `TestALeaderWhoseClockIsFarAheadSignsNobodyOutThoughManyTokensAreOnRecord` shows the case of over 65,536 records, and is marked as expected to fail. No fix was tried.
