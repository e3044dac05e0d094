# seeds-1: of two voters, one that is cut off can depose a live leader (open)

**Found by** the simulation, in 2 of 50,000 fresh seeds from 640000001. The others passed.

**How it shows.** The link from the leader to its only other voter is cut for good. That voter takes over within about two seconds, and serves. The old leader's clients then get no service. Nothing is lost.

**Cause.** The follower waits a fixed time for the leader to drop it, and the leader had not yet done so. Why it was late is not traced. [The rehearsal](bug-replication-B4-a-pause-early-in-an-outage.md) before a change of the voters is the first suspect.

**Tried.** Nothing yet.

**Test.** `TestTheLeaderOfTwoVotersOutlastsACutFromTheOther` in test/sim is marked. It replays those seeds, so a change to the protocol can hide it without mending it.
