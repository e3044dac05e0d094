# heads-1: a single node's `NOSPACE` did not clear until its disk had more room

**Found** by an independent test of [stores-L1's fix](bug-stores-L1-own-history-filled-the-disk.md), which caused it.

**How it showed.** On a disk of 430 MiB, with a retention of 5 s, puts were refused for good, also after every key was deleted. 239 MiB of old history stayed. 13136ef0 took all the puts there, with 33 MiB to spare.
With 100 MB of live data on 1 GiB the refusal stayed too, where 13136ef0 filled the disk.

**Cause.** The floor rises to the second newest snapshot at most, and a snapshot was due only by new chunks. The refusal stopped the writes that would have made one due.

**Fix.** The housekeeping knows the room that is left (archive/room.go).

- A snapshot is due once the chunks since the last take more than that room, if it would let enough history go. So snapshots come closer together as the disk fills, and one comes with the refusal.
- The reserve is three times the live data, so that two snapshots fit beside the deletion of everything. No routine snapshot is begun that would take the deletion's room.
- What led up to the last revision is kept until there is another. So once all history is compacted, puts may use a part of the reserve. The first makes that revision.

| turned down | |
|---|---|
| Two snapshots in a row at the refusal | Both are of the last revision, so the prelude keeps all that they were to free. |
| A revision that changes no key | Only a jump makes one, and that compacts. |
| A prelude of one chunk | A new format. |

**Afterwards,** with puts of 250 KB for two minutes, one run each:

| disk, live data, periods | puts | |
|---|---|---|
| 430 MiB, one key, 5 s | 19 a second | 6 of about 2,200 were refused. |
| 1 GiB, 100 MB, 5 s | 42 a second, and unpaced | Refusals came and went. At least 68 MiB stayed free. |
| 1 GiB, 10 MB, 30 s | unpaced | Puts resumed about 35 s after each refusal. |

**Cost.** The live data can take about a fifth of the disk. If the last burst of writes alone filled the disk, puts resume for a moment after one period, and for good after two.

**Test.** `TestASingleNodeTakesPutsAgainOnceItsHistoryHasAgedOut` in test/faults. Its first version did not show the bug. It now fills the disk before any snapshot is due.
