# outages-P2: An heir that was away for a lease served nothing until the bucket was back

Found by an independent test of outages.

**How it showed.** With `--succession`, a follower was cut off for longer than `--lease`, and the leader died as the cut healed. That follower took the turn, and never committed.

**Cause.** An heir takes the times of the outage lease from the last Append that it heard itself. These had run out. It then sent them to the other voters, in place of their good ones.

**Fix.** A voter whose times have run out takes no turn. An heir whose times run out before it serves steps down, and it tells nobody its times until it has heard a quorum within them.
Each rule only leaves out a step or a message, so none bears on safety.

**Turned down.** The sealers could send their times to the heir. That needs a new version of the messages between nodes, and so a stop of the whole cluster to upgrade.

**Cost.** The other voter waits out the first one's head start, of 300 ms. If every voter's times have run out, the takeover is by a bid, a second later.

**Tests.** `TestAnHeirServesThoughItWasAwayForALease` and `TestAnHeirWhoseTimesRunOutAsItTakesItsTurnGivesWay` in test/sim. Each of the three rules has a planted mistake.
`TestHeirsThatSleptForALeaseConfirmNothingWithoutTheBucket` required that there is an heir, to show that its scene had arisen. It now requires that both voters are in the line and take no turn.
It still requires that nothing is committed, and catches an heir that forgets the times.
