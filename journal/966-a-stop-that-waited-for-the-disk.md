# A stop that waited for a slow disk

Decision: work that takes a sync for each small step checks between steps whether the node is stopping. 2027-01-10.

## The problem

One run of `test/recovery` met two minutes in which a put to the emulator's disk took 0.3 to 0.7 s. Two tests timed out.

| test | what the logs showed | cause, by reading |
|---|---|---|
| `TestWhatAnInterruptedRecoveryLeftDoesNotOutrankTheNodesLogs` | A node that was stopping closed its streams, and then said "stuck" for 89 s until it was killed. | It waits for `Log.Prepare`, which fills two spare segments with 128 syncs, and could not be interrupted. |
| `TestRunningNodesRefuseACopyThatWasAdoptedAtTheirURLDuringAnOutage` | The bucket had all the writes, yet two followers stayed unready for over a minute. Their figure for the free room did not change. | One loop deleted the backlog's files, with a sync for each, and measured the room only after the last. |

No goroutine dump was taken, so neither cause is proved for those runs. Each was then shown by a test.
The nodes that were "stuck" in [957](957-chunks-in-folders.md) fit the first: a node that starts over after a recovery stops in the same way.

## The fix

A node that stops gives up the spare that it is filling. It measures the room after each file that it deletes, and deletes no more once it is stopping. The next process finds the rest, as it does after a crash.

Not waiting for those goroutines was weighed, and left out: they would write to a directory whose lock has been released.

`TestALogThatIsStoppingFillsNoMoreOfASpare` counts 128 syncs without the fix, and one with it. `TestNeitherReadinessNorAStopWaitsUntilAFlushedBacklogIsDeleted` checks the backlog.
