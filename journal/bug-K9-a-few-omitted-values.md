# K9: a few omitted previous values slowed a replay to below the write rate

**How it showed.** With one previous value in a hundred left out of the chunks, and the bucket at 175 ms, a replay with `prev_kv` made 570 revisions a second. The fleet writes 3,000.

**Cause.** A pass looked ahead for omitted values only after 128 misses, each a round trip, and gave up looking after 1,024 revisions without one.

**Fix.** It looks ahead after four misses, which take about as long as looking does, and then for 32,768 revisions.

**Test.** `TestAReplayOutrunsTheWritesThoughItsChunksOmitAFewPreviousValues`, in internal/watch, which is the original case. Its 9,000 revisions took 15.8 s of simulated time, and now take 2.1.

**Cost.** After five misses a pass reads the next 32,768 revisions twice, and its watchers wait meanwhile.

**Not mended.** A node with no room in its cache cannot keep what it looks ahead for, and its replay of such chunks is still slow. The README lists that.

**Attacked.** Its test fails without the fix. With no room in the cache the same replay makes about 470 revisions a second.
`TestAReplayOutrunsTheWritesThoughItsChunksOmitPreviousValuesAndTheCacheHasNoRoom` shows that, and is expected to fail. No fix was tried: it needs memory for what is fetched ahead.
