# 476. A second reading of the tests that 405 to 417 changed

The reader wrote none of them. 2027-01-08.

## Tests that are gone

| test | what now checks its claim | as strict? |
|---|---|---|
| `TestReplicasChangeAfterACleanStopAndNotBefore` | `TestReplicasChangeOnceEveryNodeHasBeenRestartedAndNotBefore` | Yes. It keeps both clean stops, and checks at each step of a rolling restart that nothing changes early. |
| `TestALeaderThatLacksADamagedValueGivesWayToANodeThatHasIt` | `TestALeaderThatLacksADamagedValueFetchesItFromANodeThatHasIt` | Yes. Only the name changed. |
| `TestALostValueGivesEachFitNodeOneTurnForEachSnapshot` | `TestANodeFillsFromPeersThatHaveTheLostValuesBetweenThem` | Yes. The turns are gone, and what they were for is checked. |
| `TestANodeWithAFullCacheLacksAValueSoonAfterItHasRottedInTheBucket` | `TestTheOnlyNodeWithAValueRepairsItsRotBeforeItIsReplaced`, `TestRotIsFoundByTheSlowReadAndAtAStop` | Yes as to loss. It had never passed. Its one minute is not promised: rot may take a day to be found. |
| `TestALaterJumpPassesWhatWasWrittenAfterAnEarlierOneWhateverTheClockSays` | `TestNoTwoHistoriesOfAFamilyShareARevision`, whose clock panics | Within a family, now that `TestAFamilyOutlivesANewClusterInThePrefixThatHasItsLedger` uses a prefix twice. Between families the claim was given up: see [406](406-blocks-of-revisions.md). |
| `TestARecoveryNamesEveryNodeThatDidNotAnswer` | `TestARecoveryNamesEveryNodeThatHasSavedNoCurrentLog` | Yes. What was a line of the plan is now a refusal. |
| `TestAPlanNamesABranchOnceOrSaysThatItCouldNotReadIt` | `TestAPlanNamesABranchOnce`, `TestNoPlanIsMadeWithoutALogThatCannotBeRead` | Yes. |

## Tests that had become weaker

| test | how | now |
|---|---|---|
| `TestARecoveryDoesNotGoOnWithoutANodeThatTheBucketRefusesAtANewAddress` | It gave up no node, so the two dead ones were reason enough for its refusal. | It gives those up, and requires the survivor's name. |
| `TestARebuildCanBeInterruptedAtEachOfItsRequests` | It gives up every node, and excused any loss that the plan named. | With all logs saved, a plan that names a loss fails it. |
| `TestEveryJumpPassesTheRevisionsOfAllThatWereMadeBeforeIt` | It lost its import, and the tests of migration ask only for half of the promised distance. | `TestAnImportThatIsRunAgainAndAgainUsesUpNoRevisions` requires the whole distance from the file. That an import passes unrelated clusters is no longer true. |

## The rest

We agree with these.

- The other tests of test/recovery name the nodes that they go on without, and expect new words. Their checks of keys are the same.
- The three tables of branches in package recovery keep every row. They lost the place "running", which no longer exists.
- `TestNodesStartAfterARebuildThoughOneOfAnEpochThatLeftNoTraceHasWoken` now makes the calls that a node makes, and has a twin with real processes.
- `TestForkIsANewClusterHoweverOftenItIsInterrupted` allows a put of the ledger, and no other.
- `TestAFileStartsBeyondTheRevisionsThatItsSourceGoesOnToUse` now checks only that a file has the revision that it was given. The choice is checked with the families.
- `TestVerifyNamesEachDamagedObjectOfAPrelude` expects a pattern in place of a made-up name, and `TestUnderRetentionTheBucketLevelsOff` gives the restore period that used to be implied.
- test/promises changed no rule. It runs `init` and `adopt`, and gives up the nodes whose disks it has left out.
