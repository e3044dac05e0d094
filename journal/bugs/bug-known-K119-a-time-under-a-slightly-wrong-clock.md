# K119: `--time` under a clock that is slightly wrong

**Found by** the author of [page 930](../930-what-a-time-means.md), and listed in a review of the known cases. It is issue 76, and **it stays open.**

**How it shows.** The state is right by the leader's clock, and off by that clock's error: up to 2 s, or 5 s with a slow store, or any amount if the store's clock is wrong in the same way.

**Cause.** The only second clock is the store's, which gives whole seconds, and is read over a round trip. A smaller error looks like none.

**Why no lookup can mend it.** Take one run whose leader is a second ahead, and one whose leader is a second behind, and whose writes all come two seconds later. Both can leave the same bytes in the bucket.
Ask for the time just after a write of the first run. There the state must have it. In the second run it committed nearly two seconds later, so the state must lack it.

| weighed | why not |
|---|---|
| Refuse any time with a write within the doubt | A cluster that takes a write every few seconds could never use `--time`. |
| Lean late, so that no committed write is missing | The usual time is the one just before a mistake, which would then be restored. |
| Many readings, to find where the store's second turns | It narrows the doubt to a round trip, at the cost of puts, and only if the store's own clock is that good. No store promises it. |

None was built. `--revision` is exact, and `cairn log` shows which to give.

**Test.** `TestATimeHasItsWritesThoughTheLeadersClockIsASecondAhead` in internal/storage/archive is marked.
