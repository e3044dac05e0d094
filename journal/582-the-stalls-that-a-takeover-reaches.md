# 582: A read that was never answered, a follower that was too quick, and the stalls that stay

All figures are from the simulation. 2027-01-08.

## R12: most of it was a read that could never be answered

[Its page](bugs/bug-R12-a-head-outlasts-its-lease.md) blamed heads that outlast their lease, and so did we. But in the three failing seeds that we traced, writes were committed in time. The story also asks for a read.
A node sends an unanswered read again after three seconds, under a new serial, and ignores replies to the old one. A leader that only the bucket vouches for took eleven seconds over each.
So every reply came too late, for as long as the bucket was slow. Two requests of 2 s are enough for that.

The copies of a read now share a serial. They are sent again in place: a read that went back among the held ones would be joined by later reads, for which the earlier copies' replies are too old.

| | seeds with no service in a minute |
|---|---|
| before | 6 of 10 |
| only hedging the reads of a leader without a quorum, after a lapse or an overdue put | 12 of 30 |
| only the shared serial | 4 of 40 |
| both | 0 of 60 |

What is left is a limit. The first write after a quorum is lost waits for about a dozen requests in a row. At 5 s each, the longest pause was 38 s in the median, and 62 s at worst.

## F104: the head is a sign of life

Of two voters, the follower waits for as long as a live leader needs to drop it, which is a guess at a number of requests. But it reads the head meanwhile, and a head that moves shows that the leader lives.
The wait now starts again at each. It then has to cover one head only, so it is half a second shorter.

| | before | now |
|---|---|---|
| a deaf follower deposes the leader | 8 of 20 seeds | 0 of 20 |
| the gap after a silent death, with two voters | over 4.5 s in 9 of 20 | 4.05 s in the median, 4.13 at worst |

The cost: if an idle leader's put takes between 2 and 2.5 s to land, while the follower's are quick, a follower that is cut off now takes over, where it did not. That is safe.

## F122 was the simulation's

A simulated restore reads 2, 8, 16 or 64 chunks at a time, by the dice, and that seed drew 2. A real one reads 256. The shipped archive restores 600 such chunks in four requests in a row:
`TestARestoreReadsHundredsOfSmallChunksSideBySide` replaces the seed's test. A seed may still draw 2 with that many chunks, about once in 100,000.

## Those that stay

Nothing was built for these. Each would risk a wrong answer to save a rare stall.

| stall | what we considered | why not |
|---|---|---|
| F101 | A read-only node shows pending entries only if the holder's record tells of them. | A single node that crashes under load nearly always leaves a head of which no record tells. A read-only node could then not start on its bucket. |
| F5 | The leader commits a head that it has announced, although its lease has lapsed. | With `--outage-lease 0` the operator has asked that nothing commits after the lease, and a recovery counts on that. The default has no such stall. |
| F33 | The next head goes up beside the announcement, as without voters. | It changes the rule that keeps one history. The long story's ten seeds pass, with pauses of 0.83 s in the median and 0.92 at worst. That is too near to call it mended. |
| R1, one node that stays halted | The node starts over by itself, which is what the operator is told to do. | It would forget the second branch, and that memory may be all that keeps two histories apart. |
| R1, all stay halted | Nothing new. | Only a winner that lives could disown its win. |
| R1, the extra put | Nothing new. | A put cannot tell a head from its copy. [The new seeds](580-putting-heads-back-at-random.md) show no wrong answer from it. |
