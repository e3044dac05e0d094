# R10, R11: A takeover after a head was put back lost writes that only the voters held

**Found by** a developer, who reproduced in the simulation what [R1](bug-R1-a-head-that-is-put-back.md#the-third-fix) and [F40](bug-F40-sent-to-a-second-winner.md) had suspected.
R11 was found by reading, on the way. None was shown with real processes.

**How it showed.** In R10 a winner confirmed a write, the older head was put back, and a bid that had been held up landed on it. That second winner confirmed nothing. But the head of a third bid
passes the marks of both winners, so nobody halted, and all depended on which log that takeover chose. The stories are in `test/sim/winners_test.go`. Each failed before.

| how it showed | cause | fix | story |
|---|---|---|---|
| The newest head was back, all nodes crashed, and the write was lost. | The second winner had inherited more, so its opening entry ended the highest log of the epoch. | A winner appends its opening entry only once it is announced. At most one winner of an epoch gets so far. | `TestATakeoverDoesNotPreferASecondWinnersLog…` |
| A halted node of the second branch reached further than the one with the write (what F40 left). | The same entry, won from the wrong voters. | The same. | `TestNoHaltedNodeOfASecondBranch…` |
| The second winner could not read the records, and gave way. Its successor lost the write. | A leader's word alone closed its epoch, so no voter was asked. | That word counts only once its record has landed, and it has then found no rival in the others'. | `TestASecondWinnersWord…` |
| R11: the leader died, the head was put back by one flush, and a voter that had been cut off took over without the write. | The other voter had trimmed its log past the older tip. Its seal counted, and its log did not. No record tells of a flush that a quorum holds. | Such a node does not answer. | `…PutBackPastAVotersLog` |

Each fix has a planted mistake. Four older mistakes had to change. One edits another line. Three were no longer caught, because a second guard now stopped each in time, and remove that guard too.
Their stories are as they were. No format or message changed.

**What we did not take.** To rank a lone opening entry lower, as [F42](bug-F42-a-recovery-kept-an-opening-entry.md) does, needs a new field in a report, and can still drop the first winner's committed opening entry.
A winner that checks the records against the head which it replaced is defeated by a fourth bid. To read the records before each bid would slow every failover.

**Cost.** The opening entry no longer travels beside the announcement. With a quorum, a failover takes one round trip and one sync more. Where the bucket must commit that entry, it takes a put or two more:
with two voters, at 100 ms a request, the simulation's median gap went from 4.73 to 4.92 s. One seed then broke that story's limit of 5.1 s by 14 ms, so such a voter now tries the bucket just before its wait ends, which brings the median to 4.81 s.
Our first form flushed the inherited entries meanwhile, which took a head of its own and broke that limit.

A winner that steps down before it is announced no longer closes its epoch alone. Until it has put its record and read the others', a takeover needs the voters, as if it had died.

**Not covered.** All this rests on the records. If they are put back or deleted with the head, both winners can be announced.

**Seeds.** The usual 10,000 passed. Of 10,000 fresh ones from 71,000,000, seed 71003267 failed the check that a leader tells of its lapses, which is another fix's. [Another 150,000](../runs/run-2027-01-06-later-checks.md#the-simulation) were run later. One of them shows [F104](bug-F104-a-deaf-follower-wins-the-race.md), which this fix may have made likelier.

**Attacked** at 918516e and dad9ca1, with real processes. The table's last two rows each lost a confirmed write at 785a99f, in three runs of three. Now nobody takes over in either, in as many runs.
Eight runs under load, on one to five nodes, had 3,055 faults and 882 takeovers, but no head put back. None lost a write, answered a stale read or stayed without a leader.

The cost is higher than told above. At 2 s a put, a winner without a quorum serves two puts later: its first chunk now ends just after a bare renewal has begun, and the next head waits for that.
When one of two nodes stops, reads pause for 11 s, where it was 7. Three nodes take 17 s of their 20 to stop together, where it was 13. At 3 s a put the leader of two no longer stops in time. With a quorum the gap is as it was.

A second reader found the stories unchanged, and all the mistakes caught. But with only their old edits, two of the three widened mistakes passed every story of a rollback:
"a winner reads the records only before its own has landed" and "a halt after a second bid ends without a read of the records". For those the tests had become less strict. Another story catches the third.
That reader then wrote one more story, and made another check throughout. Both mistakes are now caught with their old edits alone.
