# withdrawal-3: a withdrawal gave up when the leader had no room for its fence

**Found by** reading the fix for [stress-X2](bug-stress-X2-callers-that-gave-up-kept-a-lock.md).

**How it showed.** A put was in doubt, and the fence that should have settled it was told `too old`. The node stopped there. The put then landed, and its key stayed.

**Cause.** The leader gives that answer both for an id that it has forgotten, which is final, and while a flood has used up the room for ids that changed nothing, which is not.

**Fix.** The node goes on unless its own state shows that the id is forgotten. In that case it still leaves the key, since it cannot tell its own put from that of a later call, which may hold the lock. That is part of issue 82.

**Test.** `TestAPutInDoubtIsWithdrawnThoughItsFenceFindsNoRoomAtFirst` in internal/server/etcdapi timed out before.

**Cost.** None is known.
