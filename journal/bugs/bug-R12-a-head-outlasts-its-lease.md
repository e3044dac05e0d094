Mended by [582](../582-the-stalls-that-a-takeover-reaches.md).

Narrowed again by [440](../440-a-takeover-in-two-trips.md).

# R12: Without a quorum and on a very slow bucket, each head outlasts its own lease

**Found by** `TestALeaderThatConfirmsWritesThroughASlowBucketSaysThatItLeads`, one of whose ten seeds failed once [R10](bug-R10-a-third-bid.md) had changed the dice.
The story had passed by luck: before R10, 48 of 300 seeds failed.

**How it showed.** Both followers were paused, and each reply of the bucket took 1.5 s. The leader committed five entries in a minute.

**Cause.** Such a leader reads the records twice for each head, for its witness and its announcement. The simulation reads them one after another, where a node reads them side by side, so that took about as long as the lease.
A leader commits nothing on a lapsed lease, and reads the records a third time before it puts the next head. It also waited up to 3 s for an earlier read, which could not have cleared its doubt.

**Fix, in part.** It no longer waits for a read from before it lost its voters or its lease. `TestALeaderThatComesIntoDoubtWaitsForNoEarlierRead` failed before, and has a planted mistake.
Of the 300 seeds, 16 still fail. The story's own ten pass, so a change of dice may fail it again.

**Cost.** One more read in flight, of three at most.

**Still open.** To drop either read would change the rule that keeps a head which is put back from forking the history, and was not tried.
`TestALeaderThatLosesItsQuorumConfirmsWritesWithinAMinuteThoughTheBucketIsSlow` is marked as expected to fail.

**Attacked** at 918516e and dad9ca1, with real processes, one run each. Both followers were killed as each request to the bucket began to take 1.5, 2 or 3 s. The longest pause in writes was 12, 12 and 18 s,
against 12, 16 and 54 s at 785a99f. At 4 s neither build served for a minute, and both went on once the bucket was quick. A second reader found that no existing story had changed.
