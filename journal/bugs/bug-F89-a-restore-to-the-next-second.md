# F89: A restore to a moment less than a second ahead lacked the writes until then

**Found by** a tester of the operator's tools, by reading.

**How it showed.** In a test, and not with real processes. The source had no voters, and `--time` was just ahead. The restore ended at once, and lacked a write that was then confirmed before that time.

**Cause.** A time counts as future only beyond the second by which clocks may disagree. And without voters the bucket was taken to have everything.

**Fix.** The command waits until that time has come, and reads the head again.

**Test.** `TestARestoreToAMomentThatIsAboutToComeWaitsForIt` in internal/storage/archive failed before.

**Cost.** That second.

**Attacked** with real processes, on one node and on three. Twelve restores to a moment 0.5 to 0.95 s ahead each had the write that was confirmed just before it. Six were followed by a write just after it, and none had that.
