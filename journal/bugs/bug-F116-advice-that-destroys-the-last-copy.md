# F116: `cairn recover` said to restart the node that had the only copy

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** The prefix was emptied, and a part of the log that the halted node then saved was deleted too. The command said to restart that node, and doing so lost all 51 keys. That breaks promise 47.
A plan with a gap also said both that writes are lost and that it keeps all that was confirmed. And a damaged chunk stopped the command with no advice.

**Cause.** It looked for [the last copy](bug-O6-the-last-copy.md) only after it had worked out what remains, and this error came first.

**Fix.** The error no longer asks for a restart. Any failure at that stage says not to stop the nodes, unless all have left. A restart is mentioned only once the check for the last copy has passed. The other two messages are mended.

**Test.** `TestARebuildThatFailsTellsNobodyToRestartANodeThatMayHaveTheOnlyCopy` and `TestAPlanWithAGapDoesNotSayThatItKeepsAllThatWasConfirmed` in internal/tool/recovery failed before. The tester's case now gets the warning.

**Cost.** None.

**Attacked** at b89f418 on one node, by doing what each message said. After the saved log's entries were lost, with all other objects or with the head and all but five chunks, the second run refused because of the last copy, and the node kept its 51 keys.
After a damaged chunk was taken out as advised, the recovery kept all 30 keys from the saved log. Several nodes were not tried, and nothing was found. Both tests failed 5 of 5 runs without the fix, and passed 60 of 60 with it under the race detector.
