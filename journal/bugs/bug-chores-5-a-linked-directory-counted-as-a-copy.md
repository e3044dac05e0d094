# chores-5: A directory that was reached through a link counted as a copy

**Found by** an independent test of the operator's tools. With a symbolic link in a `file://` URL, `cairn status`, `backup` and `restore` failed on a single node's own bucket. They worked in 13136ef0, which did not ask whether that was the home.

**Cause.** The identity compared paths as text.

**Tried twice, and undone.** At first any two paths that led to one directory were one location. An independent test (keeps-2) turned a link in the stored path to a copy, and two nodes then confirmed writes.
`TestTurningALinkMakesNoOtherPathTheHome` fails with that version. Next only the caller's own links were followed. Another test (ends-1) turned the link of a running node, with the same result. A refusal is safer than either.

**Fix.** The commands that only read the cluster take any path that leads to the same directory as the home's path does at that moment. So they read just what they would by the node's own path.
Nodes, `cairn adopt` and `cairn recover` still compare the text, so no link can make a second home. It costs two calls of `stat`, and only where the command would have failed.

**Left.** Where the node's path does not exist, as on the host of a container, its volume looks like a copy that kept its times. Run the command in a container that mounts it at the same path, or make that path a link to it.

**The opposite mistake** was known from reading, and shown by a unit test. A read-only node took a copy of a closed original for that original, if it had the same name in another store. It now also goes by the endpoint and the anchor's time.

**Tests.** `TestADirectoryIsItselfThroughALink` and `TestACopyOfAClosedOriginalCanBeReadThoughItHasTheSameName` in internal/storage/archive/identity.

`TestAContainersVolumeCanBeReadFromItsHost` shows what is left, and is marked.

**Fixed since.** The identity has [its anchor's device, inode and time of change](bug-moves-10-a-closed-original-in-use.md), which a mount at another path keeps and no copy does. The commands that only read take such a directory for the home. Nodes still compare the path.
Where the container runs in a virtual machine, the host sees other numbers, and the link is still needed. The test has real directories now, and is no longer marked.
