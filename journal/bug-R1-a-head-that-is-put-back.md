# R1, P1: a node that was cut off goes on from a head that is put back

**How it showed.** A node was cut off, the others went on, and the last head that it knew was put back. It confirmed revisions a second time and answered
stale reads: as a leader that had just been cut off, as one that lost its voters before the bucket, and as a candidate that kept repeating its bid.
Even where it confirmed nothing, the head that it had put was in its record, and so no node served again when the newest head was back.

**Cause.** The records were read once, before the put. A put may land at any time, and afterwards the head alone committed and vouched.

**Fix.** A put that has landed stays in doubt until it has a witness from afterwards (`protocol/witness.go`). In a healthy cluster that is the voters' answer to a probe,
and without voters the lease. Otherwise it is a read of the records. A read of the head vouches only together with the records. A put that nothing backs
is repeated only just after such a read. The voters, and not only the winner, write their records as an epoch begins.

**What would not do.** Taking the head in and holding back only the answers is safe, but the head then gets into the node's record, its saved log and its disk,
and each of those stops the cluster for good. Our first form read the records after every bid, in two round trips, and waited half of the leader's own timeout
for the voters. The simulation showed each to be too slow where there are two voters.

**Tests.** The four stories in `test/sim/rollback_test.go` whose names end in `ThatIsPutBack`, with three planted mistakes. Each ends with the newest head put back and all nodes serving.
The original reproductions pass, in the simulation and with real processes, and the checker's `head-put-back-at-once` showed one history and full service with seeds 31007, 9104, 9112 and 9118. (Two of those runs showed P3.)

The older rule, that a leader which is cut off reads before it puts, is no longer what catches a rollback. It stays because it keeps an idle leader from emptying the voters
in an outage, and its planted mistake is now caught by the story of that.

**Cost.** One probe of the followers for each put of the head. A leader without a quorum reads the records for each put and each read of the head, until it has emptied the voters.
So does a winner without voters, once. An ordinary failover waits for nothing more, and makes two more puts of records.

**Seeds.** With this, K1, O3, R2 and R3, the 50,000 fresh seeds from 11,000,001 all passed. An earlier form failed three of the first 4,000, as told above.

**What is left.** The records can only tell what has been written to them. If the head is put back and used before any record of the new epoch has landed, the old leader still
goes on: `TestALeaderThatWasCutOffAnswersNoStaleReadThoughNoRecordTellsOfItsSuccessor` is marked as expected to fail. A successor could wait for its record before it serves, at the price of
a second put in every failover. Putting the record beside the bid would not do, because the record of a rival that lost and died looks the same. And neither helps against a candidate
without voters, whose leader has no reason to write a record until it notices the rollback. [The guide](../docs/recovery.md#what-cannot-be-noticed) lists these cases.
If the first copy of a bid lands on a head that was put back, nothing wrong is confirmed, but the others stay halted until a recovery.
