# Telling a torn log from a damaged one

After every node has restarted, a takeover trusts a disk that remembers its voter's incarnation to hold all
that the voter acknowledged. So both mistakes are costly. Taking damage for a torn tail lets a node vouch for
the absence of a confirmed write. Taking a torn tail for damage turns a power cut into a manual recovery.
[The format](../docs/reference/formats/wal.md) has the rules; these are the reasons. The alternatives were reasoned about, not built.

- **"Stop at the first bad record" is not enough, and neither is "anything valid after it is damage".** The blocks
  of the last write can persist in any order, so a later entry of that write may survive an earlier one. The unit
  is therefore the *batch*, with one header. Batch n+1 is written only after n is synced, so its header proves
  that n was whole once. Batches are padded to blocks: a torn write cannot touch its predecessor, and a
  reader knows where to look for headers.
- **A directory listing cannot show that the last segment is missing.** A manifest can, but writing it at each
  change of segment would put two more syncs into an append. So the manifest names spares ahead of their use,
  written in the background. Sizes are fixed and recorded, so truncation shows too, even on a fresh node.
- **Reused files are full of valid old batches.** Zeroing them would double the bytes written. A new salt in the
  manifest costs nothing, and needs no rename.
- **The last batch has no witness.** A second sync for a commit mark would give it one, and double the cost
  of each write. A checksum in every sector would tell a flipped bit from a missing sector, but a disk that
  tears inside a sector would then look damaged after a power cut, perhaps on all nodes at once. We accept the
  gap, which to the protocol is one rolled-back disk, and narrow it for free: each manifest records how far the log was synced.
  We have since [paid for the second sync](bugs/bug-L12-the-last-batch.md).

## Do the tests have teeth?

`go test ./internal/storage/wal` cuts the power at every file operation of random workloads, chains kills and crashes,
injects `ENOSPC` and `EIO`, removes and truncates every file, and flips a bit in every block. They all passed at the
first run, which proves little, so we put five mistakes in by hand. Each was caught:

| mistake | caught by |
|---|---|
| `Open` does not sync what a killed process left in the page cache | `TestCrashesUponKillsUponCrashesLoseNothingSynced` |
| a later header is not taken as proof | `TestCorruptionIsNoticedUnlessItLosesNothing` |
| the manifest's `next` is ignored | the same |
| a reused segment keeps its salt | `TestACrashAtAnyOperationLosesNothingSynced` |
| a new segment's name is not synced before the manifest names it | the same |
