# stories-2: a caretaker was dismissed in its first round trip

**Found by** seed 17 of `TestAVoterThatHasSavedItsLogVouchesForNoCaretaker`. No read was answered until the bucket was back, though the old leader and a voter heard each other.

**Cause.** A bidder whose bid hangs, and that has heard no caretaker for three seconds, asks at each heartbeat for an early dismissal. A node obeys unless it has lately heard of a caretaker that a quorum answers.
A leader that steps down late is such a caretaker only after one round trip, and obeyed a request that came in that time. The chance is the round trip over the heartbeat of 50 ms: slight in one region, and certain between far ones.

**Fix.** A caretaker obeys no early dismissal in its own first three seconds. A winner's dismissal is obeyed as before. To refuse one only delays, so this does not bear on safety.

**Wrong guess.** That a put in doubt named entries which were not committed, so that the leader never became a caretaker.

**Test.** `TestANewCaretakerOutlastsTheRequestsToDismissItThatAreOnTheirWay`, and a planted mistake.

**Cost.** None was seen. A caretaker that no quorum answers is dismissed early up to three seconds later.
