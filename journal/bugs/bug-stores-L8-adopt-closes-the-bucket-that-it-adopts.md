# stores-L8: `cairn adopt` closed the very directory that it was to adopt

**Found by** an independent test of the stores, with real processes.

**How it showed.** A single node's directory was moved, and a symbolic link was left behind. The command failed, and no node served by either path.

**Cause.** It told two buckets apart by their URLs.

**Fix.** It puts a small object in one and looks for it in the other (`bucket.Same`). One bucket with two names is adopted in place, and the old name then counts as a copy.

**Cost.** The command needs the right to write under `probes/` in the new home, as every node does.

**Test.** `TestABucketThatIsStillReachedByItsOldNameIsAdoptedAndNotClosed` in internal/storage/archive/identity.
