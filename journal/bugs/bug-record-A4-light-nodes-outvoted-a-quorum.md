# record-A4: light nodes made a working quorum give way to one voter

**Found by** an independent check of a record of clients' calls, on 7e9f140d.

**How it showed.** One voter and two light nodes were cut off from the leader and the other voter. The leader emptied its voters and handed over. The single voter then died, and no write was confirmed for 18 s.

**Cause.** A leader gives way to a larger side, and counted light nodes like full ones.

**Fix.** A leader that hears a quorum of full nodes gives way only if more full nodes than those petition.

Counting only full nodes everywhere was rejected. A leader that is alone would then stay, though one full node and many light ones, with all their clients, are on the other side. And the size of a side is in the nodes' records, which v0.5.0 writes too.

**Not changed.** A leader with light nodes that is cut off from both other voters still keeps the lead, and confirms through the bucket until a light node has turned full.

**Test.** `TestAQuorumDoesNotGiveWayToOneVoterAndItsLightNodes` failed before, and catches a planted mistake. This only decides when to step down, which does not bear on safety.

**Cost.** The clients of those light nodes must move to the quorum's side for as long as the cut lasts.
