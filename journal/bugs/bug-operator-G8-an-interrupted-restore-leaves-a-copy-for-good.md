# operator-G8: an interrupted restore left a copy of the data for good

**Found by** an independent test of the operator's tools, on v0.5.0.

**How it showed.** A restore was interrupted and run again. A value that the new cluster later deleted stayed in the first attempt's snapshot, and nothing named it.

**Cause.** Each attempt draws its own cluster id, and a cluster deletes only under its own. Imports did the same, and so did the loser of two runs at once.

**Fix.** Whoever finds the first head in place, winner or loser, deletes the objects of every other id that has no identity and no trace of a node. The winner does it before it puts its identity, so a run that is killed there is finished by the next, as before.
An id that has an identity was once a whole cluster, and has only lost its head. It may be the last copy of its source, so it is named and kept. A deletion that fails is named too, and does not fail the restore.

**Options.** To delete before the upload would take the objects of a run that is still going, and may win. An id that comes from the source would make two clusters of one id.

**What is left.** A loser that is killed after the winner has swept keeps what it put in between.

**Cost.** Five listings for each restore or import.

**Test.** `TestARestoreLeavesNoCopyButItsOwnAndThoseThatWereFinished` in internal/storage/archive/bootstrap.
