# A story's successor restored two chunks at a time

**Found by** a developer, with `-tellings 30`. The simulation was at fault, and the product is unchanged.

**How it showed.** `TestVotersThatSlowLinksHoldBackReplaceTheirLeaderAtOnce` failed at seed 29: no write for 10.5 s, where it allows 8 s.
The voters had sealed the epoch 5 ms after the kill. Both then spent 10 s on the 195 chunks that their slow links had kept from them.

**Cause.** A simulated restore reads in turn, and divides the bucket's latency by a number that it draws: 2, 8, 16 or 64. Both voters had drawn 2, as they do one time in sixteen, so each chunk took 50 ms.
A real node reads 256 at once, unless they outweigh its memory for transfers. These come to about a megabyte.
`TestARestoreReadsHundredsOfSmallChunksSideBySide` in internal/storage/archive holds it to 20 round trips for 600 such chunks, where the story had taken 100 for 195.

**Fix.** From this story's kill on, a draw of 2 counts as 8. Its limits, load and seeds are as they were, and so are each run before the kill and every other story. The planted mistake that it is there for, "slow links empty the voters", is still caught.

**Tried first.** To do so from the start also sped up the nodes' first restores, and so changed whole runs. Seed 60 then paused for 2.02 s before the kill, where 2 s are allowed.
That was not traced. It looks like [F33](../../docs/known-issues.md), and other dice can meet it again.

**Weighed.** A longer limit would have let that mistake through: it stops writes for 10 s too.

**Test.** The story, with `-tellings 60`.
