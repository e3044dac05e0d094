# tools-10: A node that stopped cleanly as an outage began did not come back as a guest

**Found by** an independent test of the operator's tools. Every peer turned the restarted node away for the whole outage.

**Cause.** Peers that heard a node leave forgot its pass with all else.

**Fix.** They keep the pass. [A recovery accounts for such a guest](bug-tools-9-recover-passed-over-a-guest.md).

**Cost.** The pass of a retired node is honoured in an outage until its peers restart, as that of one that crashed is.

**Test.** `TestAPassLetsInOnlyItsOwnNodeAndOnlyWhileItIsHonoured` in internal/replication/transport.
