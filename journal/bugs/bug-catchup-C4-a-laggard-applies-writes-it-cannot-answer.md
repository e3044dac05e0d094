# catchup-C4: a node that is far behind applies its clients' writes, and answers none

**Found by** an independent study of catching up, on v0.5.0. It was K4.

**How it showed.** Of 105 puts with a timeout of 2 s, none was answered and all took effect.

**Cause.** The node forwarded each write, and the answer waits for its own stream. `stall.observe` noticed only a node that does not move at all. It did not hear relayed entries either, so a node behind a relay never stalled.

**Fix.** The leader tells a node that is 1.5 s behind the best follower, and the node holds its writes. After 5 s of that it counts as left behind: it refuses them at once as `Unavailable` and not applied, ends its watches, and fails `/serving`.
Renewals go on throughout. [1510](../1510-the-leader-says-who-is-behind.md) has the options.

**Cost.** A node that stays over 1.5 s behind takes no writes, where it answered them late if the caller waited. Those that it forwards in the first 1.5 s of a lag can still be applied and time out.

**Tests.** In test/sim, `TestANodeThatIsFarBehindAppliesNoWriteThatItCannotAnswer`, `TestAWriteThatIsHeldGoesOnOnceItsNodeIsNear`, `TestANodeTurnsAwayOnlyWritesThatNoLeaderHasSeen` and `TestNoNodeIsFarBehindIfAllAreAsSlow`, with three planted mistakes.
`TestAFollowerThatMovesHasStalledOnceItHasBeenFarBehindThroughout` in `internal/node`, and `TestANodeThatIsLeftBehindTellsWritersToGoElsewhere` in `internal/server/etcdapi`. In the study's script none of the 105 puts took effect.
