# roll-1: `cairn recover` asked to give up nodes that had just saved their logs

**Found by** a run with real processes, once. It was repeated with two followers that lagged, and woke on a slow link to the bucket while the command ran. That the first run had the same cause is not proved.

**How it showed.** With the head deleted, the command named two sound, running nodes for `--give-up`. It changed nothing.

**Cause.** It stopped waiting as soon as each log had landed. But a log that lags the objects counts only once its node's record vouches for it, which is one put later.

**Fix.** It also waits for each halted node whose record names no saved log yet.

**Cost.** Up to 8 s more if a node died between those two puts.

**Test.** `TestARebuildWaitsForTheRecordOfANodeThatLaggedAndHasJustSavedItsLog` in internal/tool/recovery.
