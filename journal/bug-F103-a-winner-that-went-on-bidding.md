# F103: A winner that heard late of its win held up its own record

**Found by** seed 72070658 of the simulation. By reading it is as old as the record's wait for a bid.

**How it showed.** Long after its takeover a leader dropped a voter, and then put nothing for three seconds. With a lease of 2 s it gave way, though the bucket was well.

**Cause.** It had heard of its own epoch from another node, seconds before it learned that it had won. So it still had a vacancy, and took each later put of the head for a bid, behind which its record waits.

**Fix.** A winner forgets the vacancy as it begins to lead.

**Test.** `TestAWinnerThatHeardLateOfItsWinAnnouncesItsLaterHeadsAtOnce` in test/sim, which catches the old behaviour as a planted mistake. The seed passes.

**Cost.** None.
