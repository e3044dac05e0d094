# O4: Logs from an earlier loss hid what a rebuild drops

**How it showed.** The head was lost, put back, and lost again while the nodes were down. `cairn recover` dropped confirmed writes that were on intact disks, with no warning.

**Cause.** A saved log passed for current if it was no older than its node's record, and records are refreshed at doubling intervals.

**Fix.** The rule is turned round. A log counts only if nothing in the bucket has overtaken it: no object reaches further, and no trace is of a later epoch. The plan says LOST, and advises starting the nodes, unless
every recorded node is accounted for and some log or clean stop bears witness to the end. The bucket cannot prove that nothing happened after its newest object, so even then the plan names the one condition on which it is whole.

**Test.** `TestARebuildWarnsOfALossIfTheNodesMayHaveRunSinceTheyLastSaidAnything` in internal/tool/recovery, and its converse. The original reproduction passes.

**Cost.** A follower that merely lagged behind the bucket when it halted now draws the warning too.

**Attacked.** Read. The test fails if every saved log counts as current.
