# F103: A winner that heard late of its win held up its own record

**Found by** seed 72070658 of the simulation. By reading it is as old as the record's wait for a bid.

**How it showed.** Long after its takeover a leader dropped a voter, and then put nothing for three seconds. With a lease of 2 s it gave way, though the bucket was well.

**Cause.** It had heard of its own epoch from another node, seconds before it learned that it had won. So it still had a vacancy, and took each later put of the head for a bid, behind which its record waits.

**Fix.** A winner forgets the vacancy as it begins to lead.

**Test.** `TestAWinnerThatHeardLateOfItsWinAnnouncesItsLaterHeadsAtOnce` in test/sim, which catches the old behaviour as a planted mistake. The seed passes.

**Cost.** None.

**Attacked** at 5f08a42, with real processes. In three takeovers the bucket answered the winner seconds late, and later both other nodes were killed. Writes went on within 0.3 s of that, and no confirmed one was lost.
The build before the fix did as well, so these runs show no harm, but did not reach the bug. The planted mistake is caught.
