# Fresh seeds, and a second reading of the tests that changed

## The seeds

These ran on 0ede9eab: 32,000 of `TestSeeds`, and the other twelve searches in their usual proportions, which is about 50,000 in all.

    go test ./test/sim -run '^Test(Alone|Cut|Guest|Layered|Light|PutBack|Outage|Succession|TrustedDisk|UnclaimedHeir|Zoned)?Seeds(WithCheckpoints)?$' -first 1200000001 -seeds 32000 -failures 20

| search and seed | what failed | since |
|---|---|---|
| `TestSeeds`, 1200003173 | A key lease expired early. | [Mended](../bugs/bug-seeds-7-a-pending-renewal-promised-too-much.md). |
| `TestLayeredSeeds`, 1200000688 | A snapshot's part was put twice, with different bytes. | Mended: parts are put only if absent. |
| `TestOutageSeeds`, 1200000302, 1200000736 and 1200000793 | A node did not catch up, with a window of 2 KiB. | Mended in 059fbe4f. |
| `TestSeeds`, 1200015810 | No write was confirmed for 5 s, with a backlog that holds one. | Open, with a marked test. |
| `TestSuccessionSeeds`, 1200000265 | The checker of reads panicked. | Mended later: the checker was wrong. |

In the last, a head that named an entry which nobody had confirmed was put back. The simulation then forgets that entry, but still counts it as one that a read-only node may show, and so takes a read for stale.
The checker excused a read that began after the head was put back, but not one that was answered after it. It now goes by the answer.

## The tests that changed

A reader who wrote none of the changes compared the tests of 45c79c0a and 8184b590. No time limit was loosened. Seven tests had become weaker, and the first of them is mended.

| test | what it has lost | the repair |
|---|---|---|
| `TestTheSurvivorsLogIsKept` | Its values were packed, so its saved log had one block. | Random values. |
| The mistake "a bidder leads an epoch in which it has followed another" | It now removes two guards, so the older one has no mistake of its own. | A story in which the late bidder acknowledges an entry, and never hears that it is committed. |
| The three floods of etcdapi and the proxy | They skip under the race detector, after failures whose cause is not proved. | Bring back the proxy's 3,000 concurrent refusals, which need no flood. |
| `test/faults/overload_test.go` | It can pass on refusals by a node's gate, with none by the leader. | Count the leader's. |
| The mistake "each spilled chunk calls for the next" | It was removed, and its guard has none. | Bound the chunks that are spilled after the outage. |
| `TestEmptyNodeGetsPastADamagedChunkUnderLoad` | It no longer damages a chunk's values under load. | A second case. |
| Eleven stories of a second winner | They run only with final seals, which are not the default. | A story that lets the dismissal through before the cut. |

[Page 1170](../1170-ci-within-its-cores.md#the-tests-that-had-become-weaker) says what became of the other six.

`TestOneWriteASecondToANameNeedNotCostAFailoverASecond` and `TestAProxyThatLacksProcessorTimeGoesOnConfirmingInAnOverload` are of bugs that count as mended, but run only with `-full` and `-known`.
