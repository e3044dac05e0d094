# replication-R1: reads hung behind a relay, while the node said that it served

**Found by** an independent test of replication, on v0.5.0. It was known issue 86.

**How it showed.** The leader could no longer connect to a learner, which could still connect to the leader. The learner confirmed puts and passed `/serving`, and every linearizable read timed out.

**Cause.** Its entries came from a relay and its acknowledgements went by its own stream, so each side held the other for live. But replies go only by the leader's stream.

**Fix.** When a stream to or from a follower breaks, the leader begins a new round for it, and relays to it again only once it has acknowledged that round, which only the leader's own stream has carried.
A node that the leader cannot reach therefore loses the leader, as one without a relay always did, and sends its clients away.
A flag that is set when a stream breaks and cleared when one opens would not do: the protocol is not told which direction broke, so a break of the follower's own stream would leave it set.

**Test.** `TestARelayedLearnerThatGetsNoRepliesSaysThatItDoesNotServe` was marked as failing, and is otherwise unchanged. It catches a planted mistake.

**Cost.** After a break, a relayed node gets no entries for one round trip more. While such a cut lasts it no longer takes writes or serves watches. No format changes.
