# F41: A record of a second branch could replace a namesake's that told of the first

**Found by** a tester of [F1](bug-F1-replaced-under-its-own-name.md)'s fix, by reading.

**How it showed.** In a test of the archive alone. It was not shown with real processes, where it takes F1's story, two bids that land on the older head, and a put of the record before any read of the records has succeeded.
The record of the node's replacement was then overwritten, though it was all that told of the first branch.

**Cause.** `Mark.Covers` took any later epoch for a later head.

**Fix.** It now asks what every node asks of a head: `Mark.Check`. A mark does not tell of a recovery, which may give up anything. So before it refuses a record of a later epoch, `ReplaceNode` looks for one in the head.

**Test.** `TestARecordIsReplacedOnlyByOneThatHasGoneOnFromItOrFromARecovery` in internal/storage/archive, which failed before.

**Cost.** One read of the head as a node first writes its record after a recovery that gave something up.

**Attacked** with real processes, for records that are wrongly refused: see [F1](bug-F1-replaced-under-its-own-name.md). Nodes also came back under their names after two or three recoveries in a row. The bug itself was not reached.
