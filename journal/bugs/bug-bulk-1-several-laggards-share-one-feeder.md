# bulk-1: after a bulk load, several full nodes stayed behind for minutes

**Found by** [run 7 at full size](../1570-ten-times-through-a-stall.md#the-runs). It is known issue 110, and is open.

**How it showed.** A load of 41 GB began at full speed one second before the third full node had joined. That node never gained on the load, and another voter lost its seat too. So two light nodes turned full, as documented.
At 30,000 writes a second the two unseated nodes were then 1 to 5 s behind. One stayed so for 100 s, until a failover made it restore. The lead later fell to a node that shared its machine with a generator, and whose disk was full. That generator was still far behind when the run was given up.

**Cause, as far as the traces show.** Both laggards, and for a time a voter, were fed by one node, which also served a sixth of the clients. The planner counts the leader's link, but not how many one feeder has, nor what else it does.
The one that stayed behind was mostly under the 6 s at which a node restores.

**Not tried.** A story in which one voter is too slow for 45 s turned no light node full, so no test shows this. Dealing the laggards over all full nodes, or a restore for any node that has not gained for long, changes the protocol.
