# known-N22: a retired key could still be needed, or still read data

**Found by** [a second reader of encryption](825-trying-to-break-encryption-and-guests.md), and one case by an independent test's reading.

| case | cause | fix |
|---|---|---|
| The old key file is put back during the rewrite, and the bucket ends under a key that no file has. | The files were looked at only before it. | The rewrite stops once the leader's file lacks the key. All nodes are asked again before the old key leaves the head. |
| A change is taken back during an outage, and lands when the bucket returns. | The amendment waited for the bucket after the nodes had agreed. | An empty amendment waits, and the nodes are asked again. An outage that begins between the two puts still carries the change. |
| A put that was given up lands after the change. The old key reads that object, and `cairn recover` asks for the key. | A store can land a put at any time. | **Open.** |

No head names such an object, so the leader's sweep deletes it. The case needs the head to be lost before that, and the error names the object.
A recovery that passes over a chunk which it cannot decrypt was weighed, and not built. The chunk's name does not show whether it is an orphan, or old history whose key was left out of the file, or another copy's branch. A wrong key would then cost data in silence.

**Cost.** One more put of the head for each change of key.

**Tests.** `TestRekeyStopsOnceTheOldKeyFileIsPutBack`, `TestAChangeOfTheKeyThatIsTakenBackInAnOutageNeverLands`. `TestARecoveryDoesWithoutTheKeyOfAnOrphanThatLandedLate` is expected to fail.
