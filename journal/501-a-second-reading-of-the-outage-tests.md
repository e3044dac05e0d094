# A second reading of the tests that the outage lease changed

The reader wrote none of [460](460-the-outage-lease.md). 2027-01-08.

| change | as strict? | is the default covered? |
|---|---|---|
| The tests that writes stop, in `test/faults`, `test/e2e` and the simulation, run with `--outage-lease 0`. | Yes. No assertion, limit or load changed. | Yes, by `TestAQuorumConfirmsWritesUntilTheOutageLeaseEnds`, the tests of full disks, and `TestNoCallFailsInAnOutageThatOutgrowsTheLeaseAndTheMemory`. None of those with real processes runs an outage lease to its end. |
| `TestAnAcknowledgementAfterTheLeaseCommitsNothing` | Yes. | It was not. `TestAnAcknowledgementAfterTheOutageLeaseCommitsNothing` is new. |
| `TestALargerQuorumLosesNoWriteWhileItsPutIsInDoubt` | Yes. | It was not. `TestALargerQuorumLosesNoWriteUnderTheOutageLease` is new, and only waits longer for the handover. |
| F5's story, and that of the read-only node | Yes. With an outage lease the second fails only to reach its premise. | Yes, by `TestTheOutageLeaseCommitsTheLastHeadThoughTheVotersWereLateToSyncIt`. |
| F122's seed, and the follower's oldest writes | Yes. | They need writes that wait, so no. |
| Recoveries say `--assume-stopped`. | Yes. | Yes, by the two tests of a quorum that is cut off, or wakes. |
| The oracle lets a commit through until the outage lease ends. | Yes, for the new promise. It takes that lease away after a pause, by which it found a fault: see [500](500-breaking-the-outage-lease.md). It does not know of a gap in the followers alone, which a story checks. | Three seeds in four or more have an outage lease. |
| The oracle lets a node restore, and forget records, as far as a spill. | Yes. Each spilled entry must be committed, and each restored state is still compared in full. | Yes. |
| `plan full` | **No.** *bucket-outage* and *bucket-long-outage* had run in four ways, and were left with two. The runs with five nodes and with churn are back. | Yes, by three new faults in all four ways. |
