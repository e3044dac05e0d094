# N4: a rebuild dropped confirmed writes, and said that they were none

**Found by** a review of the changes to the log, the head and the archive.

**How it showed.** Once in 1,500 further runs of [N3](bug-N3-a-halt-without-a-trace.md)'s search. A leader added a voter, and the two confirmed three writes that were not yet flushed. The head from before was put back,
and the third node won an epoch on it, by its own seal. All halted and saved their logs. The rebuild kept the winner's, and named the others as a branch that holds no confirmed write.

**Cause.** The proof took any epoch that was won in this bucket for a takeover that had kept all that was confirmed. One from a head that was put back has asked the wrong voters.

**Fix.** If the head, the records and the saved logs show that an epoch began on an older head than one of their marks, it does not outrank that mark's epoch. The rebuild then keeps the true branch by
[N2](bug-N2-recover-refused-an-empty-branch.md)'s rule, or refuses.

**Test.** `TestAnEpochThatWasWonOnAHeadThatWasPutBackOutranksNothing` in internal/storage/archive, which failed before.

**Cost.** A rebuild refuses a little more often after such a bid.

**Attacked.** No rebuild in [R1's search](bug-R1-a-head-that-is-put-back.md#the-third-fix) with real processes dropped a confirmed write. Voters came and went in it, but we did not check that any run met this very case.
In this story a snapshot could still lack the writes, if the leader died just after its first commit: [F40](bug-F40-sent-to-a-second-winner.md).
