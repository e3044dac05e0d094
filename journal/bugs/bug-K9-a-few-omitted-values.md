# K9: a few omitted previous values slowed a replay to below the write rate

**How it showed.** With one previous value in a hundred left out of the chunks, and the bucket at 175 ms, a replay with `prev_kv` made 570 revisions a second. The fleet writes 3,000.

**Cause.** A pass looked ahead for omitted values only after 128 misses, each a round trip, and gave up looking after 1,024 revisions without one.

**Fix.** It looks ahead after four misses, which take about as long as looking does, and then for 32,768 revisions.

**Test.** `TestAReplayOutrunsTheWritesThoughItsChunksOmitAFewPreviousValues`, in internal/watch, which is the original case. Its 9,000 revisions took 15.8 s of simulated time, and now take 2.1.

**Cost.** After five misses a pass reads the next 32,768 revisions twice, and its watchers wait meanwhile.

**Attacked.** Its test fails without the fix. With no room in the cache the same replay made about 470 revisions a second, since the node could not keep what it had looked ahead for.

## Without room in the cache

**Fix.** What the cache refuses is held in memory until the pass has gone by. That comes out of the memory for reading ahead, of which one pass may hold a quarter, and it looks only as far ahead as that reaches.
A pass also looks ahead after two misses within 512 revisions, since at that rate it would never catch up.

**Wrong guesses.** Holding the values was not enough for a short replay: it made 1,400 to 2,400 revisions a second, since it first waited for nine misses, one by one. And to try the cache first, and then read again for memory, wasted a round.

**Tests.** `TestAReplayOutrunsTheWritesThoughItsChunksOmitPreviousValuesAndTheCacheHasNoRoom` failed before. Its 3,000 revisions now take 0.7 s of simulated time.
`TestAReplayHoldsTheValuesThatTheCacheHasNoRoomForAStretchAtATime` checks the bound, and that the memory is given back.

**Cost and limits.** Two misses that are close together now make a pass read up to 32,768 revisions twice. Other readers have less memory to read ahead with. If they have all of it, a pass holds nothing, and is as slow as before until its next look ahead.
It was not measured with real processes.

**Attacked** at 227ea6e, with real processes of 256 MiB, on full disks or read-only, and it held. Values were held in six of [W4's seven runs](bug-W4-held-back-by-a-slow-client.md). Every `prev_kv` was right, and nothing was held once the watchers had gone.
With values of 100 KB, a replay of 1,800 revisions took 27 s, and without the fix had not ended after 90. With values of 900 KB, of which such a node holds about two, it is no faster than before: one made five revisions a second.
A second reader found the unmarked test as strict as before. But the fix's two tests passed though the memory was never given back, and though a held value was not copied, which gave real watchers wrong previous values. That reader made them catch both.
No test in internal/watch failed for a pass that does not close its last look ahead.
