# L12: damage to the last batch passed for a tear

**How it showed.** A write is on two disks, and not yet in the bucket. All nodes stop uncleanly, one of those machines is lost, and the other's last batch is damaged. That log passed for whole.
When an empty node was started under the lost name, the cluster went on without the write and said nothing. Both copies are gone by then, so the most that a fix can do is refuse.

**Cause.** Only a later header proves that a batch was synced, and the last had none.

**Fix.** After each sync the log writes the next batch's header as a witness, and syncs that too before the append returns. It goes in the segment's last block, which no append
uses for a batch. Readers already took such a header for a torn batch, so the format's version stays. Damage must now take both the batch and its witness to go unnoticed.

**Attempts that failed.**

- Taking every header whose payload is broken for damage. An ordinary power loss then empties a sound log: five of the log's tests and two of 400 seeds failed.
  No reader can do better, since a last batch that has lost a block is, byte for byte, one whose write was cut short.
- A witness that was not synced, where the next batch would go. It was nearly free, but a power loss took it for up to 30 s, the next batch could tear it, and the end of a segment had no room for it.

**Not built.** Letting no log that ends in a torn batch vouch beside an empty node: a power loss under load and one lost machine would often need a recovery, and a damaged header leaves no torn batch to see.
Writing each batch twice under one sync: that would mend the damage, but double the log's size in an outage of the bucket.

**Tests.** `TestDamageToTheLastBatchIsNoticedAfterAKill` failed without any witness. `TestDamageToTheLastBatchIsNoticedAfterAPowerLoss` and
`TestTheLossOfAnyOneBlockAfterAPowerLossIsNoticedUnlessItLosesNothing` failed with the one that was not synced. The test of corruption no longer excuses the last batch,
and the test of an append's operations now requires two writes and two syncs, and nothing else.
The story of a restart on full disks stopped catching its planted mistake, since a start there no longer ran out of space. A second story leaves no block free, and catches it. The 10,000 usual seeds passed.

**Cost.** A second sync for each batch, so a write waits about twice as long for the disk. In two runs each of `BenchmarkThreeLogs` at 3,000 entries a second, on a very busy machine,
the median went from 0.5 ms to 0.8 and 1.2 ms. The figures in [performance.md](../docs/performance.md) and [scaling.md](../docs/scaling.md) are from before.

**Attacked.** `test/power-cuts three`, at 800 writes a second, took no sound disk for a damaged one: 24 cuts with the witness that was not synced (seed 880011), and a shorter run with the present one (seed 880012),
whose stage `teeth` passed too. The hole that the first witness left is why it is now synced.

**Attacked.** Random appends, replacements, trims and kills, on segments of 8 and 32 KiB with entries of up to 50 KB, ended in a power loss or on a full disk. Then each block
was zeroed in turn, 18,793 in all. No sound log passed for damaged, and no loss went unnoticed.

**Still open.** `TestDamageToTheLastBatchIsNoticedThoughItsWitnessIsGoneToo` shows damage to both, and is marked as expected to fail. No reader can notice that, and a second witness would only make it take three blocks.
