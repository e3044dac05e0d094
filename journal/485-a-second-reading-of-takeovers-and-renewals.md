# 485: A second reading of the quicker takeover, and of renewals from memory

A reader who wrote none of [440](440-a-takeover-in-two-trips.md), [441](441-records-by-their-etags.md) or [455](455-renewals-leave-the-log.md) looked for wrong answers in them.
It was mostly a reading: no new story was written, and nothing was run on the commit before.

## One wrong answer, mended

A deposed leader's put can land on a head that was put back, with entries that nobody confirmed, at revisions that its successor gave to other writes.
`cairn restore` warned of the rollback, and then made a cluster with those entries. It now refuses a state that the head does not call confirmed, if the records speak against that head.
Refusing every head that was rolled back would also have stopped restores to earlier revisions, which are right. The cost: an honest head that was put back is refused its pending entries too.
`TestARestoreRefusesWhatADeposedLeaderPutOverAHeadThatWasPutBack` checks it.
[490](490-a-refusal-and-a-slow-round-trip.md) mended the same fault by refusing every such head, and the two were joined: a restore is refused unless it names a revision that the head confirms.

## The stories of `rollback_test.go` and `takeover_test.go`, with 200 seeds

All passed but two. A story stops at its first failure. No limit or seed was changed.

| story | seed | failure |
|---|---|---|
| `TestALeaderThatWasCutOffAMomentAgoConfirmsNothingOnAHeadThatIsPutBack` | 69 | "two histories: the bucket has", as at seed 23 before. The checker stops as that put lands, so the rest of that seed is unchecked. Still open. |
| `TestAThrottledBucketDelaysATakeoverByUnderASecond`, 3 reads | 39 | a gap of 1.008 s |
| the same, 20 reads | 26 | "not so: it has not read the old records". Not traced. |

## Read, with no fault found

- A notice that is overwritten makes the put of the win fail, which clears `noticed`. A pause or a slow answer only makes `toldAt` later, which shuts the window and lengthens the wait.
- Hedged copies of a record are conditional, so a late one fails. A kept record is used only under an ETag that the listing has just shown.
- `announcesAtOnce` leaves `vouched` false, so its announcement reads the records.
- A renewal is confirmed only for a lease that a committed entry made active. A lease of v0.2.0 decodes as idle, with its logged deadline.

One doubt is untested. A node of v0.2.0 ignores notices, and a bidder gives none over a holder that it never heard. But it does over a new winner that died before any record told of it.

## The tests that changed

| test | what checks its claim now | as strict? |
|---|---|---|
| `TestWritesGoOnAboutHalfASecondAfterALeaderFallsSilent`, `TestAnOldRequestForASealIsIgnoredInAnOutageThoughNothingWasFlushedSince`, `TestALeaderThatLosesItsQuorumConfirmsWritesWithinAMinuteThoughTheBucketIsSlow`, `TestALongerLeaseIsToldItsFullTTLAfterAnOutageOfTwoThirdsOfIt`, `TestNewHoldersKeepTheirLeasesThoughACommitTakesOverFiveSeconds`, `TestHoldersKeepShortLeasesWhileCommitsTakeUpToEightSeconds`, `TestARenewalIsToldItsFullTTLThoughCommitsAreSlow` | themselves, no longer marked as bugs | stricter |
| `TestALeaderThatConfirmsWritesThroughASlowBucketSaysThatItLeads`, `TestALeaderThatLosesItsQuorumGoesOnWritingThoughEveryRequestToTheBucketIsSlow`, `TestNobodyTakesOverFromAHeadThatIsPutBackByOnePutThoughItsLeaderIsLastByName`, `TestRenewalsAreAnsweredWithTheirFullTTLAfterAnOutage` | the old case, and more | yes |
| `TestAFollowerThatCannotHearItsOnlyOtherVoterDoesNotDeposeIt`, `TestANodeThatReplaysManySmallChunksIsReadyWithinAMinute`, `TestAFailoverAfterAKillIsAsQuickAsBeforeWinnersAnnouncedThemselves` | themselves, only under `-known` | no: they show open bugs, but not by default, and F122's no longer shows its bug |
| `TestAnOldHolderIsToldItsFullTTLAfterASingleStall`, `TestAnOldHolderIsToldItsFullTTLAfterASlowFailover`, `TestTheSecondTryIsWaitedForOnlyIfItsClientWillWait` | `TestATTLIsShortOnlyIfRepliesKeepOutlastingTheWidestMargin` | yes |
| `TestAnEarlyAnswerIsNoShorterThanItNeedBe` | `TestARenewalIsToldItsFullTTLThoughCommitsAreSlow` | yes |
| `TestAStreamIsRefusedOnlyForItsOwnLeaseThoughItSharesAnEntry`, `TestANodeDoesNotCheckARenewalByACatchUpThatBeganBeforeIt` | `TestAStreamIsRefusedOnlyForItsOwnLeaseThoughItSharesARequest` | yes: the leader checks every renewal |
| `TestRenewalsOfManyStreamsShareEntriesThoughTheNodeCannotCatchUp` | `TestRenewalsTakeNoEntriesThoughTheNodeCannotCatchUp` | yes |
| `TestRenewalsThatGoAloneAndThoseThatShareDoNotWaitForEachOther`, `TestTheAPIIsToldWhetherItsMemberIsRestoring` | `TestANodeThatCannotCatchUpRenewsForEveryStream` | yes: their mechanisms are gone |
| `TestAShortenedTTLHoldsThoughItsLeaderFailsJustAfterwards`, `TestARenewalThatNeverCommitsPromisesOnlyWhatTheLeaseHasLeft` | themselves, with an idle lease | yes |

The store's test of an abandoned lease under repeated failovers allows up to 7 s more than it did. That is looser, and follows from the design: the first successor must assume a renewal.
The simulation's checks of key leases gained rules and lost none. The deleted tests were judged by their names and comments.

Planted mistakes that go by a seed all start at later ones. "An old request for a seal is obeyed" now plants a coarser fault, and a new mistake covers `LostAt`, so none removes the check of the tip alone.
The planted mistakes were not run again for this page.
