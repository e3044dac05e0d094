# moving-H8: after a change of key, the old one still read what an interrupted restore had left

**Found by** an independent test of imports and encryption. The first run's snapshot, a whole copy of the store, stayed under the old key.

**Cause.** The rewrite listed only the head's cluster, and each run has an id of its own.

**Fix.** It lists every cluster id in the prefix. Deleting the leftovers as a new cluster is made was weighed. That would miss those that are there already, and destroy data on a guess from names.

**Cost.** Each change of key rewrites the leftovers too, until they are deleted. Those under a key that the file lacks stay as they are.

**Test.** `TestRekeyReachesWhatAnInterruptedRestoreLeft`.
The script that first showed it passes once its restores have `--source-unencrypted`.
