# known-N29: Under a flood over slow links, a leader dropped its voters

Found by tests of overloads.

**How it showed.** With 2,000 small writes a second over links of 80 kB a second, the voters were emptied within about 15 s. Once, a leader then had no successor for 17 s.

**Cause.** The bucket confirmed the writes faster than the links carried them. A voter that is six seconds behind is unfit, and with no quorum of fit ones the leader emptied the voters.
A takeover then waits out the lease, which would explain the 17 s.

**Fix.** The voters are not emptied while each answers, syncs what reaches it, and can still catch up from the leader's memory. Writes go on through the bucket, as before.
Where the line of succession is open they are still emptied, since only that lets the bucket confirm.

**Cost.** Such writes take a chunk, a head and an announcement, where small ones could have gone inside the head.

**Tests.** `TestALeaderKeepsItsVotersUnderAFloodOverSlowLinks` in test/sim ran only on request, and failed at its first seed. That seed now runs by default, and takes half a minute.
`TestVotersThatSlowLinksHoldBackReplaceTheirLeaderAtOnce` has the takeover, and a planted mistake.
