# drills-5: A recovery converted the bucket under nodes of the old release

**Who found it.** An independent test of the operator's procedures.

**How it showed.** The new package was installed, and the nodes still ran v0.4.0. The new `cairn recover` said that they would go on. They could not read its head, and neither could v0.4.0's commands.

**Cause.** A recovery always writes the present format, and never looked at who had to read it.

**Fix.** It refuses while a node of such a release waits for it, and names the two ways on. Such a node's record has no flush interval. To refuse every head of the old format would have been simpler, but nodes that were upgraded after a crash
save logs that only the new command reads. In that case the plan now says that it converts the bucket.

**Test.** `TestARecoveryWritesNoHeadThatARunningNodeCouldNotRead` in internal/tool/recovery. The records that the other tests of that package make up now have a flush interval. It costs nothing.
