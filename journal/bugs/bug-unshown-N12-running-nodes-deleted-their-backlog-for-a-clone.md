# unshown-N12: Running nodes deleted their backlog for a clone

It was known from reading as K100. This page is also that of K109.

**Who found it.** An independent test of the known bugs that no test showed.

**How it showed.** Three nodes confirmed 360 writes in an outage. Their endpoint then led to a clone that had got further and had dropped its old history. Each deleted its backlog, and no recovery at home found the writes.

**Cause.** `refuseStranger` took a head whose history was `Unproven`, and the backlog is trimmed by index.

**Fix.** Such a node starts over, and so [sets its backlog and log aside](../1340-setting-aside-what-is-not-proved.md). At home it saves them for `cairn recover`.
K109 said that only sixteen folders are kept, which had ceased to be true, and that no test took a recovery through to the end, which one now does.

**Test.** `TestARecoveryKeepsTheBacklogOfNodesThatHaveFollowedAClone` in test/recovery, for nodes that come home running and for those that were killed at the clone.

**Still open.** The script also counts the reads that the nodes answer at the clone, so it still exits with 1, now with all 360 writes left. `TestNodesThatMeetACloneWithoutHistoryAnswerNoReadThatLacksTheirWrites` is marked for that, and the page above has the idea that is left.

**Cost.** A node with a backlog that was away for longer than the history lasts, and under another leader, closes its clients' connections once. Its backlog stays on the disk until the operator deletes it.
