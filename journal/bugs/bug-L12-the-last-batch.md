# L12: damage to the last batch passed for a tear

[540](../540-one-sync-for-a-small-batch.md) tried to do without the second sync, and [610](../610-why-two-syncs-stay.md) says why it stays.

**How it showed.** A write is on two disks, and not yet in the bucket. All nodes stop uncleanly, one of those machines is lost, and the other's last batch is damaged. That log passed for whole.
When an empty node was started under the lost name, the cluster went on without the write and said nothing. Both copies are gone by then, so the most that a fix can do is refuse.

**Cause.** Only a later header proves that a batch was synced, and the last had none.

**Fix.** After each sync the log writes a witness of the batch, and syncs that too before the append returns. Witnesses take turns in the two blocks of
[a file of their own](../../docs/reference/formats/wal.md#witnesses), which are sound from the start. A crash can spoil only the block that was being written, and the last whole batch
says which that was. So a log passes for whole only if the *other* block can be read, and shows that the next batch was never acknowledged. The log has version 4.

**Attempts that failed.**

- Taking every header whose payload is broken for damage. An ordinary power loss then empties a sound log: five of the log's tests and two of 400 seeds failed.
  No reader can do better, since a last batch that has lost a block is, byte for byte, one whose write was cut short.
- A witness that was not synced, where the next batch would go. It was nearly free, but a power loss took it for up to 30 s, the next batch could tear it, and the end of a segment had no room for it.
- One synced witness, in the segment's last block. A block that was never written, one that was torn and one that was destroyed all looked alike, so damage to a batch and its witness went unnoticed.
  We wrongly concluded that no reader could notice that. It cannot if it looks for proof of a loss, and can if it asks for proof that there was none.

**Not built.** Calling that one witness damaged if it is unreadable beside a torn batch: a batch that has lost its header leaves nothing torn to see.
Letting no log that ends in a torn batch vouch beside an empty node: a power loss under load and one lost machine would often need a recovery, and a damaged header leaves no torn batch to see.
Writing each batch twice under one sync: that would mend the damage, but double the log's size in an outage of the bucket.

**Tests.** `TestDamageToTheLastBatchIsNoticedAfterAKill` failed without any witness. `TestDamageToTheLastBatchIsNoticedAfterAPowerLoss` and
`TestTheLossOfAnyOneBlockAfterAPowerLossIsNoticedUnlessItLosesNothing` failed with the one that was not synced. The test of corruption no longer excuses the last batch,
and the test of an append's operations now requires two writes and two syncs, and nothing else.
The story of a restart on full disks stopped catching its planted mistake, since a start there no longer ran out of space. A second story leaves no block free, and catches it. The 10,000 usual seeds passed.

**Cost.** A second sync for each batch, so a write waits about twice as long for the disk. In two runs each of `BenchmarkThreeLogs` at 3,000 entries a second, on a very busy machine,
the median went from 0.5 ms to 0.8 and 1.2 ms. The figures in [performance.md](../runs/run-2027-01-05-against-etcd.md) and [scaling.md](../runs/run-2027-01-05-separate-machines.md) are from before.

**Attacked.** `test/power-cuts three`, at 800 writes a second, took no sound disk for a damaged one: 24 cuts with the witness that was not synced (seed 880011), and a shorter run with the one that was (seed 880012),
whose stage `teeth` passed too. The hole that the first witness left is why it is now synced.

**Attacked.** Random appends, replacements, trims and kills, on segments of 8 and 32 KiB with entries of up to 50 KB, ended in a power loss or on a full disk. Then each block
was zeroed in turn, 18,793 in all. No sound log passed for damaged, and no loss went unnoticed.

**Tests of the two blocks.** `TestDamageToTheLastBatchIsNoticedThoughItsWitnessIsGoneToo` and `TestTheLossOfAnyBlocksAfterAPowerLossIsNoticedUnlessItLosesNothing` failed with one witness.
`TestPowerLossesThatSpoilTheWitnessBeingWrittenAreNotDamage` fails if a start does not write its witness again. The attacks above were on the earlier designs. On this one `test/power-cuts three teeth`
passed, with 20 cuts at 800 writes a second (seed 880021). A first start now needs more than one block, so the simulation began to see it fail. What it left passed for a log
that had lost its manifest, and its incarnation was not remembered (seeds 270 and 2477). A new log now begins as an emptied one, which takes one block (`TestAFirstStartOnANearlyFullDiskLeavesNothingThatLooksDamaged`).

**Their cost.** An 8 KiB file, a descriptor, and a sync more at a start and when the log is replaced. An append does what it did. Damage to the older witness alone now empties a log
that has lost nothing, since that is what the loss of a batch and its witness leaves.

**The limit.** A disk that returns an older, sound witness and has lost the batch too is in a state that it really was in, so no reader can object. That is a disk
that was [rolled back](../../docs/reference/formats/wal.md#what-cannot-be-told), which the protocol allows for in a minority.

**Attacked with real processes.** Nothing broke. Eight kinds of damage to the last copy of a write were each refused. Starts were killed, or given `ENOSPC` or `EIO`, at some 500 of their calls, and run with 0 to 5 blocks free.
Disks filled and nodes were killed at random under load, and `test/power-cuts three` passed on ext4 and XFS (seeds 770131 and 770133). A directory of version 3 is refused, and left as it is.
