# operator-G13: Nodes served an unfinished copy with no `cairn adopt`

**Found by** an independent test of the operator's tools, with real processes.

**How it showed.** A copy in the order of the listing was cut off just after `head`. A node started on it, and it and the original each confirmed another write as revision 12.

**Cause.** With neither `identity/` nor `nodes/`, the bucket passed for one of v0.2.0, and the node gave it an identity.

**Fix.** A node sees to the identity before it bids. So a head of format 11 that has a holder shows that there was one, and without it the bucket is a copy.

**Cost.** One more read of the head as a node starts.

**Test.** `TestACopyThatWasCutOffAfterItsHeadIsRefused` in internal/storage/archive/identity.
