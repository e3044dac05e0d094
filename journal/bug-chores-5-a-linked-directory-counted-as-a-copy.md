# chores-5: A directory that was reached through a link counted as a copy

**Found by** an independent test of the operator's tools. With a symbolic link in a `file://` URL, `cairn status`, `backup` and `restore` failed on a single node's own bucket. They worked in 13136ef0, which did not ask whether that was the home.

**Cause.** The identity compared paths as text.

**Fix.** A path is at the stored location if its links resolve to that.

**What failed.** At first any two paths that led to one directory were one location. An independent test (keeps-2) turned a link in the stored path to a copy, and two nodes then confirmed writes. `TestTurningALinkMakesNoOtherPathTheHome` fails with that version.

**Left.** If the node's own path has a link, or does not exist where the command runs, as for a container's volume on its host, the directory looks like a copy that kept its times. Run the command where the node runs.

**The opposite mistake** was known from reading, and shown by a unit test. A read-only node took a copy of a closed original for that original, if it had the same name in another store. It now also goes by the endpoint and the anchor's time.

**Tests.** `TestADirectoryIsItselfThroughALink` and `TestACopyOfAClosedOriginalCanBeReadThoughItHasTheSameName` in internal/storage/archive/identity.
