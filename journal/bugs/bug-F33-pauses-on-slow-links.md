Continued in [440](../440-a-takeover-in-two-trips.md).

# F33: On slow links to all followers, confirmations pause for over a second (narrowed, and open)

**Found by** `TestSlowLinksToAllFollowersDeposeNobody`, one of whose ten seeds failed when [F5](bug-F5-a-read-only-node-ran-ahead.md) made the heads on those links a few bytes longer.
Followers need not be sent those bytes, and no longer are, so the story runs as it did and passes. But that is the luck of its seeds. Of 100:

| build | median of the longest pause | seeds over 1 s | worst |
|---|---|---|---|
| de2a8f9 | 0.48 s | 0 | 0.95 s |
| 710dbe3 | 0.59 s | 4 | 1.15 s |
| with those bytes | 0.60 s | 11 | 1.27 s |

**Cause.** The followers are behind, so writes commit through the bucket. Since [R1](bug-R1-a-head-that-is-put-back.md) each such commit takes three requests, and not one.
In the run that was traced, one commit of four entries confirmed no write, so the pause was two commits long.

**What was tried.** Not waiting for the voters' disks when they are a whole head behind changed nothing. The voters' answer to a later probe could stand in for the last read.
That was not built: it changes the rule that keeps a head which is put back from forking the history, to save a third of a pause.

**Fix, in part.** Each head also waited 125 ms for the voters, both as its witness and for their disks, so to drop one wait alone did nothing. Now the leader waits for neither while a quorum is 250 ms or more behind,
and reads the records at once. No rule of safety changed. `TestHeadsDoNotWaitForVotersThatAreFarBehind` failed before, and has a planted mistake.
A commit now takes about 0.4 s, so two fit in the second and three do not. The long story is over 1 s in 2 of 20 seeds, by 0.24 s at most, and under 0.91 s in the rest. Its first ten seeds passed once, by luck.
To put the next head beside the announcement, as without voters, would halve a commit. That too changes the rule above, and was not built.

**Cost.** While the voters are that far behind, a read of the records and an announcement for some heads that could have done without.

**Test.** `TestSlowLinksToAllFollowersHoldNoWriteUpForASecondHoweverLongTheyLast` in test/sim is the same story, twenty times as long. It needs `-known`.

**A second reader** found the story's limit, load and seeds unchanged, and got the first two rows of the table again. At d587957 itself, 8 of 100 seeds are over 1 s, and the worst is 1.13 s.
The long story is over 1 s in all ten seeds there, in six at 710dbe3, and in none at de2a8f9. All this is in the simulation.

**Attacked** at dad9ca1, with real processes, links of 150 kB/s to both followers, and 100 ms a request. No write was lost and no read stale, also when the leader was killed meanwhile.
The fix made no difference that two runs of each build could show: on a busy machine the longest pause was 1.3 to 1.4 s with it, and 1.3 s at 785a99f. A second reader found the long story's limit, load and seeds unchanged.

**Looked at again.** F33 is two or three commits through the bucket in a row, and no wait without an end, so nothing was tuned. Since [N29](bug-known-N29-a-flood-over-slow-links.md)'s fix the voters stay however far slow links hold them back,
so such pauses can also come where the leader used to do without voters.
