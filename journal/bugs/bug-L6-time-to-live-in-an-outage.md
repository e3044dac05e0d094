# L6: LeaseTimeToLive hung in an outage

**How it showed.** Once the bucket had been down for longer than the leader's lease, reads went on but `LeaseTimeToLive` timed out.

**Cause.** It asks the leader for its clock. That was treated as a renewal, which needs room in the log and waits for every entry to commit.

**Fix.** It is treated as a linearizable read.

**Test.** `TestTheLeadersClockCanBeReadInAnOutagePastTheLease`, in `test/sim`, failed before.

**Cost.** None.

**Attacked.** By reading only. The answer still waits for the leader to be vouched for, and for its node to apply all that was committed.
