# stories-1: the same writes lost their turns again and again

**Found by** seed 29 of `TestWritesThatAreHandedBackAreServedBeforeNewerOnes`. With a full backlog, one node's oldest writes were not served in eight seconds, while its newest were.

**Cause.** The leader takes a run of up to 32 writes from its line, to look their keys up together. If the backlog filled, or a large write began its work beside the steps, the rest of the run went to the back of the line.
They had been charged for their turns all the same. In the seed the backlog had room for five each time, and the sixth turn was always that of one node's oldest write.
Large writes do the same to a whole caller: only the first of a run is decided, and of two callers the same one can be first each time. Nothing was lost, and no answer was wrong.

**Fix.** A run ends with the first write that may stop the line: one that is large, or that brings the run to half of the backlog's room. An entry that is over twice the size of its write can still send a few to the back.

**Options.** To keep the rest of the run for later would make a modest caller's write in it wait for the bucket, though the backlog has spare room for it.
To give the turns back needs the reverse of every step of `fair.Queue`.

**Wrong guess.** The leader's sorting by age, which was right.

**Test.** `TestTwoCallersTakeTurnsThoughTheirWritesStopTheLine`, with a planted mistake for each half of the fix.

**Cost.** Runs are shorter in the backlog's last 192 KiB. A write that is not a plain update has its ranges counted twice.
