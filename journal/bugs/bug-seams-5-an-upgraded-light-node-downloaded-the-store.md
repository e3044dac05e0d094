# seams-5: An upgraded light node downloaded the whole store

**Found by** an independent test of the fix for [copies-M1](bug-copies-M1-a-light-node-dropped-the-last-values.md), in an upgrade from v0.5.0.

**Cause.** That fix took the folder `checkpoint/` for the mark of a full node's disk. But a light node of v0.5.0 lets its keeper take one step as it stops, which makes the folder and a piece of a base. Its successor then proved the bucket sound, for nothing.

**Fix.** A full node leaves a mark of its own, `full-node/`. An earlier release's disk counts as a full node's if it has a whole base, or more values than a light node may. A stray piece is deleted.
To count only an empty folder as a mark would not do, since v0.5.0 also deletes such a piece and leaves the folder.

**Left.** A full disk of an earlier release with no base and few values is not recognised. Those values stay until the light node's own push them out.

**Test.** `TestOnlyAFullNodesDiskIsTakenForOne`.
