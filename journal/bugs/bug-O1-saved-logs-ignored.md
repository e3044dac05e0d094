# O1: Recovering without the voters ignored their saved logs

**How it showed.** The head was lost, the nodes saved their logs and lost their disks, and the head was put back. `cairn recover` then dropped confirmed writes that lay under `logs/` three times over.

**Cause.** With a sound head the survey weighed only uploaded chunks and the nodes that answered.

**Fix.** A saved log that passes through the tip competes like a node's (`Archive.SavedTail`). A damaged one that would win stops the command, and is named. The guide now says to delete `logs/` only once writes go on.

**Test.** `TestSavedLogsAreKeptThoughTheHeadHasBeenPutBack` in test/recovery. The original reproduction passes.

**Cost.** One more listing in a recovery.

**Attacked.** Read, with saved logs from before a recovery in mind: those do not pass through the tip. The test fails with the saved tail ignored.
