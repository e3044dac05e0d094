# replication-R3: unsetting the outage lease in an outage shut the line of succession

**Found by** an independent test of replication, on 7e9f140d. After `cairn set --unset outage-lease` in an outage, the leader's death stopped all writes.

**Cause.** The leader shut the line so that it could put a head with the new lease, though no put could land.

**Fix.** A change of the outage lease shuts the line only while puts do not fail. That covers a change by flags, and a new override, too. While the line is open, a head already keeps the old lease, and when to open or shut it does not bear on safety.

**Test.** `TestAnHeirServesThoughTheOutageLeaseWasUnsetInTheOutage` failed before, and catches a planted mistake. It also requires the change to come into force after the outage. The fix costs nothing.
