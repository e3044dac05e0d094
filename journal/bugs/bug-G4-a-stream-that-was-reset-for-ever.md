# G4: one damaged previous value reset a watch's stream for ever

**How it showed.** A node without room for values sent 99 MB of one response, met a damaged value and reset the stream. The client resumed unseen, and got neither events nor an error.

**Cause.** Before a large response, `CacheValues` fetches all its previous values. It stopped, and reported success, once the cache was full.

**Fix.** It reads them all, whether or not it can keep them. So the damage is found before the response begins, and the watch is canceled with the object's name.

**Test.** `TestADamagedPreviousValueIsFoundBeforeItsRevisionIsBegunThoughTheCacheHasNoRoom`, in internal/watch. The original case, with real processes, passes.

**Cost.** A node without room reads those values from the bucket twice.

**Attacked.** The change was read, and nothing found. Its test fails without the fix, and passed five times under the race detector on two busy cores.
