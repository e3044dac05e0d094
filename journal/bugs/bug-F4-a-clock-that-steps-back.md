# F4: A restore to a time lacked a write, after the leader's clock had been set back

**Found by** a tester of the fix of [O11](bug-O11-a-time-past-the-bucket.md), with real processes.

**How it showed.** An idle leader's clock was 25 s ahead, and was set right. A minute later the node followed it, confirmed a write, and all nodes crashed before the next head. A restore to a time just after that write lacked it, with no warning.

**Cause.** The head's `flushed` was still from the clock that was ahead. A new leader puts a head before it confirms anything, but one whose clock steps back does not.

**Fix.** A node knows of a jump for a minute before it follows it. During that minute its heads go by the earlier of the two times, and a leader must put one within each lease.

**Turned down.** Confirming nothing until a head has landed would stop writes for a clock's sake. Believing only a `flushed` that the command has seen change would refuse most times of an idle cluster that has crashed.

**Tests.** `TestARestoreToATimeLacksNoWriteThoughTheLeadersClockHasJustBeenSetBack` in test/sim, with a planted mistake, and `TestAClockSaysForAMinuteBeforeItStepsBackHowFarItMayBeAhead` in internal/node. Both failed before.

**Cost.** While a clock has jumped back by mistake, a restore to the present of an idle cluster is refused. With a `--lease` of over a minute the fix needs a write in that minute, since no head need be put otherwise.

**Attacked** at a30f388. The first case, its control and the case of a busy successor passed with real processes.
