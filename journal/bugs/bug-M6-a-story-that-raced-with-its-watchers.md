# M6: the story of a damaged chunk raced with its own watchers

**How it showed.** `TestEmptyNodeGetsPastADamagedChunkWhileOthersHoldTheData` failed with "did not name" the chunk.

**Cause.** The test's. Watchers of the past led the leader to the damage first, and its snapshot spared the empty node. The story had also lost its teeth: it spoiled a
byte among the values, which a restore no longer reads.

**Fix.** The story has no load, truncates the chunk, and requires that there is no snapshot, so the empty node must meet the chunk and name it. The story with the load stays as
`TestEmptyNodeGetsPastADamagedChunkUnderLoad`, in which some node must name it.

**Cost.** One more story.

**Attacked.** Read by a second reader. The story with the load no longer requires that the empty node itself names the chunk. The new one does, so together they are as strict.
