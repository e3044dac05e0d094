# seams-2: a full store refused writes that made it smaller

**Found by** an independent test of the fix for [guards-T2](bug-guards-T2-a-full-store-grows-through-its-reserve.md), which had caused it.

**How it showed.** A transaction that deleted 500 KB of ordinary keys, and put 10 bytes under a prefix that had outgrown its reserve, got `NOSPACE`. So did a put that shrank an election's key into a place, while the room for places was used up.

**Cause.** No part's freed room paid for another's. Only room that is freed in the reserve must not.

**Fix.** What has no room in its reserve is added to the growth of the ordinary keys, and that sum must fit.

**Test.** `TestRoomThatIsFreedOutsideTheReservePaysForAnyKey` failed before. The random test now bounds the ordinary keys and all that is beyond the reserves together, since room may move from the first to the second. It costs nothing.
