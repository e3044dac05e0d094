# O11: A restore to a time gave an earlier state than was asked for

**How it showed.** The source had crashed with confirmed writes on its disks alone. `cairn restore --time` succeeded without them, and the guide's next step empties those disks.

**Cause.** A revision past the tip was refused, but not a time.

**Fix.** A time is refused unless the bucket has a later entry, has no voters, or has a head that vouches for it. Refusing every time after the last entry would refuse most times of an idle cluster, and `written` proves nothing,
since a leader with a backlog renews too. So a leader whose log ends at the tip notes the time in the head, as `flushed`. Nothing in the protocol reads it. The command waits a lease for such a head.
A time in the future is refused too, and one past the tip of a head that was rolled back. With no moment given, nothing was asked for that could be refused, and a copy of a bucket must stay usable: that warns.

**Tests.** `TestRestoreRefusesATimeThatTheBucketMayNotReach` in internal/storage/archive, and `TestARestoreToATimeRefusesUnlessTheBucketHasAllThatWasConfirmedByThen` in test/recovery. The original reproduction passes.

**Cost.** A restore to the present of an idle cluster waits up to a third of a lease. The head has one more field.

**Attacked.** A `flushed` from a clock that was ahead stayed in the head for as long as later leaders were busy, and vouched for times that the bucket lacked. It now counts only if it is not after `written`.
The test in test/recovery fails if a leader with a backlog notes the time too.

**Attacked again.** By reading only. If leaders stay busy until the true time passes such a `flushed`, it counts again, and is then wrong by as much as the bucket trailed at that moment.

**Fix.** Whoever writes a head drops a `flushed` that is after its own time (`Head.SetWritten`). A leader puts the head before it confirms anything, so no later leader's write precedes a `flushed` that it has kept.
The restore is then refused, or waits for the bucket, as for any time that nothing vouches for. That costs nothing else.

**Test.** `TestARestoreToATimeLacksNoWriteThoughAnEarlierLeadersClockWasAhead` in test/sim. With puts of a second the restore lacked 36 revisions, and gave no warning. Carrying the time on is now a planted mistake.
A time still goes by the clock of the leader that made the writes, as the guide says.

**Attacked with real processes.** The fix held for a successor. It does not cover a leader whose own clock is set back, since that confirms writes before its next put. With a step of 25 s, an outage of the bucket
and a crash of all, a restore to a time lacked such a write and gave no warning, in both of two runs. With a right clock it was refused.
