# copies-M3: The leader thinned out the only way to older history

**Found by** an independent test of last copies. The snapshot at the floor was lost, and the leader logged that. Some twenty snapshots later it had dropped the sound one that stood in for it, and a revision well within the restore period could no longer be restored.

**Cause.** `layers.Thin` chose by the gaps alone. It took the snapshot before, and the chunks between, for sound. `dropDamagedSnapshots` had the same mistake: a snapshot with one bad block may have the last copies of its other values.

**Fix.** One chore now drops both kinds, and first checks the *way around*: the snapshot before, and the chunks between the two. It lists all of that, and reads any object that was ever reported, and up to 64 MiB or 2,048 objects from the way's end. If it finds damage it tries the next choice, and otherwise lets the list grow.

| option | |
|---|---|
| Go by the damage that is known | A new leader knows of none, and the leader's checks read only the present state's objects. |
| Read the whole way each time | The snapshot that goes is as a rule the third newest, and its way is up to a fifth of the restore period. A small store that takes 20 MB of writes a second would read 24 minutes of chunks every 3 s. |
| Keep the dropped ones until the floor passes them | Nothing would need a check. But a quiet store with a month of history would keep 2,500 snapshots. |
| **List it all, and read a bounded share** | Chosen. |

**Left.** In a way of over 64 MiB, a bit that has flipped beyond that share, and that no reader has met, goes unseen. The revisions from there to the snapshot are lost already, and the drop adds those up to the next. A lost or cut object is always seen.

**Test.** `TestNoSnapshotIsDroppedThatIsTheOnlyWayToARevision` deletes and rots random objects, changes leaders, and restores revisions before and after each amendment.

**Cost.** Only a cluster with more than eight snapshots pays: for each further one, a put of the head, a few listings and up to 64 MiB of downloads. The head names nine for a moment, and one more for each piece of damage.
