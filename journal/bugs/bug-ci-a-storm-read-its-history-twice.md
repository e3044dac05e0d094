# ci: A storm read its history twice

**Found by** a run of the checks with the race detector. `TestASmallStormIsExactAndReadsHistoryAboutOnce` saw one node download 2.09 times the history, and the other 1.07. The test was right, and is unchanged.

**Cause.** Since v0.5.0 a pass with few ranges downloads only the blocks that have their values, and joins those across small gaps. The cache keeps each request under its own offset and length.
On a slow machine the pass sets out with the first few dozen watchers. If their keys are spread out but lack a chunk's first block, it asks for nearly all of each chunk, yet not for the whole.
When the others arrive it turns back for more keys, and that other request finds nothing in the cache. Each turn can repeat this. The failed run's one pass had turned back, and went through 20,274 revisions for 15,800.

A trace of requests showed it in one of three runs on starved cores, with 1.50. [This patch](bug-ci-a-storm-read-its-history-twice.patch) forces it, by sending 57 machines' watchers half a second ahead: 2.03 and 1.80 without the fix, and 1.04 and 1.06 with it.

**Fix.** A node counts how much of each chunk its short scans have asked for. Once that would pass a half they take the whole chunk, which every later scan shares. So a chunk is downloaded 1.5 times at most, whatever the passes do.

A turn also cancelled the requests in flight, which the next scan then repeated. Those that go into the cache now finish.

**Options.** Taking the whole chunk whenever one scan wants half of it leaves the sum of several smaller ones unbounded. Reading whole chunks after the first turn would make two watchers of a collection each, an hour behind, download twelve times what they need.

**Wrong guesses** were the new leader's checks of the bucket, and a disk too slow for the cache. The first read only footers. The second would have shown in that run's writes, whose slowest took 76 ms.

**Tests.** `TestScansForEverMoreKeysDownloadAChunkOnceAndAHalfAtMost` saw about 3 times without the fix. `TestAShortScanThatStopsAndBeginsAgainRepeatsNoRequest` has the cancelled requests.

**Cost.** A narrow watcher that is a little behind may download a whole chunk, if others have lately read half of it.
