# M5: The cache of values took every descriptor

**How it showed.** Under a low limit on open files, the log failed with "too many open files" and new clients were not accepted.

**Cause.** Every 16 MiB segment stayed open, and nothing bounded their number.

**Fix.** The cache keeps a sixteenth of the limit open at most, which is taken from the clients' share. A read of any other segment opens and closes it, so the cache
holds as much as before. Running out of descriptors there is a miss, and not damage.

**Test.** `TestSegmentsBeyondTheShareOfOpenFilesAreClosedAndStillRead` in `internal/storage/values`. The original reproduction passes.

**Cost.** Up to a sixteenth fewer connections, where the limit on open files is what bounds them. Values beyond 1 MiB for each descriptor of the limit are slower to read.

**Attacked.** The change was read, and nothing found. Its test fails without the fix, and passed five times under the race detector on two busy cores.
