# Chunks lie in a folder for each thousand entries

Decision: from format 12 a chunk is `chunks/<cluster>/<first index / 1000>/<range>`. Earlier chunks keep their names. 2027-01-10.

## The problem

A directory bucket lists only whole folders, so each short listing of a takeover read all of `chunks/`. With 90 pages of 40 ms, a failover took 4.0 s and over 800 list requests.
It now takes 0.08 s, as on an ordinary bucket (one run of each).

## Options

| option | |
|---|---|
| Map names to folders below the archive, and fall back on a miss | Each read of an old chunk would take three requests, and errors would name objects that do not exist. |
| Rename the old chunks | Their checksums cover their names. |
| Larger folders | A quiet cluster has a chunk for each entry, so a folder of 100,000 would be 100 pages. |
| **A flag in each chunk's description** | Each chunk has one name, and the flag is absent from all that is stored. |

The folder's name is the first 13 digits of the chunk's. So that prefix, without a slash, covers both layouts in one listing. A takeover uses it until `tail_foldered` is set,
which is when a leader of format 12 has flushed an entry of its own epoch. That the last chunk is in a folder would not be enough: it may hold only a part of an old leader's unnamed tail.

## What it costs, and what still grows

- At 30,000 entries a second, each chunk has a folder of its own. A `file://` bucket makes and syncs a directory for each, which was not measured.
  Azure with a hierarchical namespace keeps empty directories, so a deletion there also tries the parent. That has met only a mock.
- The first takeover after the upgrade lists all the chunks of a directory bucket. So does one that finds a later epoch's chunk with only inherited entries, as after a rollback.
- A node that was away lists the indexes. They grow with the logarithm of the history, and with the grace before deletion.
- On a directory bucket the leader's search for damage still lists all the chunks, as a rule, every 30 s. No client waits for it.
- To confirm that an object at the top is missing took a listing of the whole prefix there. It now leaves out the folders.

## What went wrong

Names no longer sort by their entries within the thousand that has both layouts. `Archive.List` sorts them, but the backup's catalog searched by plain names, so a backup that v0.4.0 had begun
was "not up to date". `test/upgrade` showed that, and the change was pushed all the same, because the command did not stop at the failure. The catalog now uses `objname.CompareChunks`.

In `test/sim`, the story of a successor's lost first chunk and the planted mistake beside it were changed only to spell the new names. The pattern that `cairn verify` gives for a lost chunk has a star for the folder.

One run of `test/recovery`, on three cores while the machine's disk was nearly full, failed two tests within two minutes: `TestARestoreOfTheLastMomentWarnsUnlessItsSourceWasAtRestThroughout` and
`TestNeitherASnapshotNorARecoveryKeepsABranchThatBeganOnAHeadThatWasPutBack`. In both, nodes that were starting said "stuck: it has taken no step for seconds", for 15 s and for 90 s.
Both passed once on a later build. The cause was not found.
