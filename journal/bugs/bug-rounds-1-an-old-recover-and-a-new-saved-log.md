# rounds-1: 13136ef0's `cairn recover` cannot read a log that a newer node saved

**Found by** a tester of backup, recovery and upgrades, with real processes.

**How it showed.** Two of three upgraded nodes died with five confirmed writes not uploaded, and the third saved its log. The old command called that log missing, and said to move a folder that did not exist. Nothing was lost: the new command recovered all five.

**Cause.** The name of a sealed log now includes the process that saved it. A reader works the name out from the log's description, and the old one does not know that field.

**What was done.** No code changed. [The upgrade guide](../../docs/operate/upgrade.md) has the step: upgrade the command with the first node. To store each log under the old name too was not tried.

**Cost.** Whoever misses the step is stalled, and misadvised, until they use the new command.

**Test.** None, since it takes the old binary.
