# core-2: after a new password, a node's catch-up ended that user's watches

**Found by** an independent test of the core, with real processes.

**Cause.** A watch outlived its password by a table that told users of one name apart. That table was not stored, so a restore made every user a new one.

**Fix.** The table is gone, and [a new password ends the watch at once](bug-weakened-37-a-watch-outlives-its-password.md), with an error that is true. A stream goes only by what is stored, so a restore changes nothing for it.
The first script does not foresee that, and reports the new password's own effect.

**Cost and test.** Those of that page.
