# L12: damage to the last batch passed for a tear (narrowed, and still open)

**How it shows.** A write is on two disks, and not yet in the bucket. All nodes stop uncleanly, one of those machines is lost, and the other's last batch is damaged. That log passes for whole.
When an empty node is started under the lost name, the cluster goes on without the write and says nothing. Both copies are gone by then, so the most that a fix can do is refuse.

**Cause.** Only a later header proves that a batch was synced, and the last has none.

**Fix, in part.** After each sync the log writes the next batch's header as a witness, and does not sync it. Readers already took that for a torn batch, so the format's version stays.
Damage now shows after any crash of the process, and after a power loss once the kernel has written the witness out, which by Linux's defaults takes up to about 30 s.

**What is left.** A power loss sooner than that, a batch that ends its segment, and damage that takes the witness too.

**Attempts that failed.** We took every header whose payload is broken for damage. That shows the flipped bit, but an ordinary power loss then empties a sound log: five of the log's tests and two of 400 seeds failed.
No reader can do better, since a last batch that has lost a block is, byte for byte, one whose write was cut short. Only more writing before the acknowledgement tells them apart: a second sync for the witness,
which doubles the time of every write, or enough redundancy to repair the batch. Neither was built.

**Tests.** `TestDamageToTheLastBatchIsNoticedAfterAKill` failed before. `TestDamageToTheLastBatchIsNoticedAfterAPowerLoss` is marked as expected to fail.
`TestAPreparedLogAppendsWithOneWriteAndOneSyncInBoundedSpace` now allows the witness after the sync, and nothing else.

**Cost.** One write of 4 KiB to the page cache for each batch, which the next batch overwrites. One run of `BenchmarkThreeLogs` on a busy machine showed no rise in the median.
