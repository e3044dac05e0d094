# 472. A second reading of the tests that those fixes deleted or changed

The reader wrote none of the changes in [470](470-breaking-the-fixes.md)'s scope. Two claims are now weaker, and each has a marked test. Six tests had lost their claims for no reason, and those are checked again.

## Copies

The old tests of a copy gave it no mark at all. The new ones give it another identity, and `TestACopyIsRefusedUntilItIsAdoptedAndThenHasAnotherIdentity` shows that a real copy has one.
An exact clone has not, so **for that one case no row about a copy is as strict.** That is [X10](471-adopting-closes-the-original.md#an-exact-clone). The verdicts are for all other copies.

| deleted | what checks its claim | as strict? |
|---|---|---|
| `TestACopyWithMostAddressesTakesNoCallWhileANodeOfTheOriginalIsInReach`, `TestACopyThatWasFoundOutStaysOutThroughFailoversAndOutages`, `TestACopyThatIsNotAheadTakesNoCallThoughItComesInAnOutage`, `TestANodeOfACopyThatHasNoLeaderYetDoesNotSlipIn`, `TestACopyThatGotInDuringAnOutageIsLeftWhenTheOriginalIsBack`, `TestACopyThatGotInDuringAnOutageIsLeftWhenOneKinAnswers`, `TestARecoveredCopyWithOneEndpointIsNotFollowedInAnOutage` | `TestACopyTakesNoCallWhateverItsEpochAndHoweverManyAddressesItHas` | Stricter: the copy never gets in. |
| `TestACopyWithTheSameURLTakesNoCallBesideTheOriginal`, `TestAClusterOnACopyOfTheBucketUnderAnotherNameTakesNoCall` | That, and `TestACopyThatAnswersFirstIsNotChosenOverMostEndpoints` | Yes. |
| `TestACopyIsNotUsedThoughNothingTellsItFromTheOriginal` (marked) | The same, for two of its three cases. For the copy that alone answers, `requireWaitsForAdoption`. | Yes, unless it is adopted and its original is left open, which the guide states. |
| `TestNoProofKeepsAPoolFromTheClusterThatMostEndpointsLeadToOnceItsOwnIsGone` | Nothing. It required following a copy. | Reversed on purpose, and I agree: calls get `ErrOtherCluster`. |
| `TestARecoveryIsFollowedOnlyOnceItHasMostEndpointsAndNoOldNodeWorks` | The first row's case "recovered", and `TestOneRecoveredNodeIsFollowedAndThoseFromBeforeAreLeft` | Yes. |
| `TestANewLeaderIsUsedInTimeThoughAKinKeepsRefusingOrReconnecting` (marked) | `TestANewLeaderIsUsedWithNoWordFromTheNodesOfTheOld` | Stricter: it allows no wait. |
| `TestANewLeaderIsUsedThoughTheOnlyKinCannotSaySo`, `TestALeaderThatHasServedIsUsedAgainThoughTheOnlyKinHasNotHeardOfIt` | That test had no fault, and made no call. | **It was not.** Added `TestCallsReachANewLeaderThoughTheOnlyOtherNodeHasNotHeardOfIt`. |
| `TestANewLeaderIsNotLeftForAKinThatComesBackAndDoesNotAnswer`, `TestANodeThatIsLateToHearOfATakeoverIsNotTakenForACopy` | Nothing did. | **It was not.** Added `TestANewLeaderIsNotLeftForANodeThatComesBackFromTheOldEpoch`. |
| `TestAnEpochThatCameToNothingKeepsNoNodeOut` | Nothing did. | **It was not.** It is back. |
| `TestAProxyReportsNoHolderWithAnEpochThatIsNotThatHolders` | The holder is no longer reported, but no test of its own checked the epoch. | **It was not.** Added `TestAProxyReportsItsOwnClusterAndItsNewestEpochWhateverTheOrderOfItsNodes`. |
| `TestAPoolKeepsItsNameForTheStoreThoughANewLeaderHasAnotherAddress` | That name is gone. The new test checks the identity in its place. | Yes. |
| `TestNodesThatReachOneStoreAtDifferentAddressesAreAllUsedAndACopyIsNot`, `TestAClusterIsFollowedToAnotherAddressOfItsStoreOnlyByALaterEpoch`, `TestAClusterIsFollowedToAnotherAddressOfItsStoreThoughTheOldOneSawTheTakeoverBegin` | `TestANodeThatReachesTheStoreByAnotherNameIsUsedThoughItIsTheLastInReach`, `TestAClientFollowsItsOnlyNodeToANewNameForTheStoreThoughThatWasDeposedFirst` | Yes. A client no longer sees the endpoint. |
| `TestAFingerprintDependsOnTheBucketAndThePrefixAlone` | `TestABucketIsItselfByAnyEndpointAndAdoptingItChangesNothing`, `TestACopyIsRefusedUntilItIsAdoptedAndThenHasAnotherIdentity` | Yes, with the same three cases. |

## Clients

| deleted, and all marked | what checks its claim | as strict? |
|---|---|---|
| `TestAJSONLockThatWasHeldUpDoesNotTakeAPlaceThatItsRepeatHasGivenUp` (E3) | `TestAJSONLockThatWasHeldUpTakesNoSecondPlaceUnderItsID`, `TestALateLockWithoutAnIDTakesAPlaceOnEtcdAndCairn` | Yes, with an id. Without one the fault stays, and is shown on etcd too. |
| `TestPythonGatewayClientIsToldThatItsWatchHasEnded` (F91), `TestPythonGetsNoEventOfAWatchThatItGaveUpWhileTheAnswerWasOnItsWay` (F92), `TestPythonIsToldThatItsTokenIsStaleThoughItHasAnotherWatch` (F100) | `TestPythonClientsAreToldTheSameByEtcdAndCairn` | Yes. Each pinned a fault, which is now pinned with the real client on both servers. |
| `TestAWriteSurvivesItsLeaderThoughTheFollowerThatHadItIsPutBackWithItsMemory` (J14) | `TestAWriteIsLostIfItsLeaderDiesAndItsOnlyFollowerIsPutBackWithItsMemory`, `TestAWriteSurvivesThoughTheFollowerThatHadItIsPutBackWithItsMemory`, `TestAWriteSurvivesItsLeaderThoughOnlyOneFollowerHadIt` | Yes. The same loss is pinned, and each failure alone must lose nothing. |

## Changed

| test | the change | as strict? |
|---|---|---|
| `askAsStranger`, as used by `TestARequestIDIsItsSendersAlone` and `TestRootsNeverHoldsThoughAStrangerHasAskedFirst` | The stranger asks about a named id. | **No.** A stranger's `Resolve` of a plain id used to stop nothing. That cannot hold together with [answering the sender](426-never-for-a-plain-id.md). The old claim is now `TestAStrangerDoesNotCallOffAWriteUnderAnIDThatNamesNobody`, marked as F51. |
| `TestASenderIsToldNeverOfItsOwnWrite` | It requires "never" in place of a refusal. | Yes. The refusal was the fault. |
| `TestTheUserOfACertificateIsNotToldNeverOfAWriteThatHadAnothersToken` | "Never" is allowed for a plain id, if the write then fails. | Yes as to false answers, since the write now lands. It gives up the same claim as the first row. |
| `requireNoWriteToACopy` | The node must wait, and is then adopted. | Stricter. |
| `TestALogThatACopyOfTheBucketDisplacesIsSetAside` | `recover` must refuse before the adoption. | Stricter. |
| `putBack` in test/recovery | It leaves `identity/` alone. | Yes. Its tests are about the head, and a node that waited would hide their faults. `TestABackupThatIsPutBackInPlaceIsRecoveredBeforeItIsAdoptedAndLosesNothing` rewrites everything. |
| `TestBucketThatMishandlesConditionalPutsIsRefused` | Both `init` and a node must refuse. | Stricter. |
| `TestFilesAreFollowedAndAHalfMadeChangeIsNot` | A namesake's list must refuse first. | Stricter. |
| `TestANodeIsNotReadyWhileItLacksAValue` | Its node has a leader. | Yes. A ready node always has one. |
| `TestSizesAreReadWithOrWithoutAUnit` | `1GB` and `1.5GiB` are valid. | Yes. The printed forms are still checked. |
| `TestAnAlteredHeadIsRefused` | Formats 9 and 12 are refused. | Yes. |
| `TestBadFlagsAreRefusedBeforeAnythingIsWritten`, `TestDataDirectoryOfAnotherClusterOrNodeIsRefused`, `TestMissingBucketIsRefused`, `TestEveryHealthCheckFailsWhileNoStepEnds`, `TestClientsAreTurnedAwayUntilThereIsAStateOrATakeoverIsHeldUp` | Only their setup. | Yes. |
| `TestAStockClientsQuietWatchOutlivesAChangeOfRightsAtANodeToo`, `TestNpmsQuietWatchOutlivesTheRefusalOfAnotherAtANodeToo` | They are no longer marked. | Stricter. |
