# Restores of one backup

K19: two restores of a backup drew their first revisions independently, from 10^13. A watcher that moved between them missed changes about once in 500,000 moves.

| option | verdict |
|---|---|
| Have the backup record its source's ledger, and use that | It is gone in just the disaster that a backup is for. A restore would also send its credentials to an address that it read from a bucket. |
| A family's ledger in the backup, with small blocks | Certain, but the restored nodes would need the right to write the backup within a month, or their watchers list again. |
| The same with large blocks | It passes 10^14 after fifty drills. |
| A counter that picks the start, by reversed bits or the golden ratio | Two copies of a backup would have one counter, and their restores would start at the very same revision. |
| **Draw at random, away from the starts that the backup has noted** | Chosen. |

A restore adds its start to the backup's object `revisions`, by a conditional put. It draws again until it is at least 10^13 / 4k from each of the k earlier starts, and at most a whole block is asked for.
So the second restore shares no revision with the first for as long as their blocks last, which is 21 years at 3,000 writes a second. The tenth keeps 2.8 × 10^11 away, which is three years, and the 256th 10^10, which is what a family's restores get.
No more than half of the range is ever ruled out, so against histories that the backup does not know the chance at most doubles.

The earlier attempt was taken out because a restore should not write to a backup. But promise 49 already lets a restore write this one object in its source. `cairn backup` itself still overwrites nothing, and no reader needs the object.
If the put fails for any reason, the restore warns and draws as before: a locked or full backup must still be restorable.

**What stays open.** A cluster that writes more than that distance can reach a sibling's revisions, and then the old chance applies. So it does beyond 256 restores, of which one is then forgotten at random. To end that, the earlier cluster would have to learn of the later, and so depend on the backup.

**Cost.** One get and one put for a restore. A backup that refuses the put holds it up for about five seconds.
