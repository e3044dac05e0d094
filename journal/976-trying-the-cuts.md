# Trying the cuts, and a second reading of the simulation's changed tests

By somebody who wrote none of [945](945-dice-of-their-own.md) and [946](946-giving-way-only-to-a-successor.md). 2027-01-10, at 3babe05e, beside the release (89b83890).

No promise was broken, and no healthy cluster halted. Two tests had lost a claim, and have it back.

## Real processes

Each node had a network namespace, and the cuts were nftables rules whose counters showed 461 to 3,143 dropped packets for each cut of the second table.
The bucket was the emulator, at 50 to 300 ms a request. A probe put at every node five times a second, and the tables give the longest time in which none was confirmed.
`promises record --cairn` ran beside it at 100 actions a second, and its record was checked.

Up to eight clusters shared three cores, on a machine with a load of 90 to 270. So a difference of a second or two means nothing, and one of ten seconds does. Each figure is one run.

| P1's script, which keeps no record | now | release |
|---|---|---|
| at any node | 2.7 s, 1.8 s; 2.4 s if the cut is first | 19.5 s |
| at the four connected nodes | 8.8 s, 7.4 s; 7.7 s | 26.6 s |

| fault | now | release |
|---|---|---|
| six nodes in three zones: no zone hears another | 1.4 s, 2.6 s | 12.5 s, 11.6 s |
| the same, five nodes | 1.6 s | 1.4 s |
| six nodes: each zone is deaf to the next, in a ring | 1.7 s | 13.0 s |
| the leader's zone is cut off | 0.5 s | 0.8 s |
| the leader's zone hears no other | 1.3 s | 0.6 s |
| no other hears the leader's zone | 0.6 s | 0.9 s |
| the leader's zone and another are joined only by the third | 1.3 s | 0.6 s |
| no node hears any other | 2.8 s | 4.2 s |
| three nodes: the leader hears nobody | 0.3 s | 0.5 s |
| three nodes: nobody hears the leader | 0.2 s | 0.7 s |
| four voters, cut two and two | 3.0 s, one step down | 4.4 s, six |
| P1's fault, and all petitioners die as the leader steps down | 6.4 s | 20.1 s |
| the same, as it empties the voters | 7.5 s | 21.7 s (it never emptied them) |
| the same, but only one of them dies | 2.1 s, 2.4 s | 20.0 s, 19.8 s |
| both followers pause five times, for 2 to 9 s (no cut) | 1.4 s | 1.4 s |

- If all petitioners die, the old leader bids again after 4.9 to 5.6 s. That is longer than the "little over a second" of 946, probably because it also leaves the head to the named successor for 3 s.
- The one petitioner that died was a guess at the successor, and another node bid within a second each time. So the death of the named successor alone was not shown.
- With the followers paused, the key leases ended neither early nor late, in both builds. So that run does not show what their report of stalls gains.

**The leader pauses for 20 s** (`promises run --faults pause-leader --rounds 2 --seed 9761`): 0.65 and 0.62 s, and 0.40 and 0.54 s in the release. Both pass `fencing`, and the woken leader sent no write that the bucket had to refuse.

**Old indexes.** With a lease of 5 s and a bucket of 10 to 40 ms, a cluster wrote six indexes and lost all its disks. Then it was restored, or recovered, or recovered with `--accept-loss` after its head, three indexes and three chunks were deleted, which left three indexes beyond a gap.
The leader, and then all nodes, paused for 13 s, both idle and under load, and the bucket failed for 13 s. No node halted, and every record passed.

| | restored | recovered | beyond a gap | the release, beyond a gap |
|---|---|---|---|---|
| the leader pauses | 0.3 s | 0.6 s | 0.3 s | 0.5 s |
| all pause for 13 s | 13.8 s | 12.7 s | 13.8 s | 13.4 s |
| the bucket fails | 0.3 s | 0.5 s | 0.3 s | 0.2 s |

**A mixed run** of the outside check's recorder (seed 976001, six nodes in three zones, 150 s of cuts, pauses and kills on a failing bucket) broke no rule, in 8,228 calls.

**Runs that failed or missed.**

- The first run of three zones broke `no-gaps` in both builds, and no other rule. The probe was a second writer, and the recorder had not been told `--shared`. It was in all later runs.
- The first two attempts at petitioners that die (three and five nodes, both builds) killed them after they had taken over. With most voters dead, writes rightly stopped for the whole 29 s. The records passed.

## The changed tests

**`TestATakeoverEndsHoweverLongTheChunksTakeToRead/slow_link` was not as strict.** Its new limit allows for two reads of the head, which 945 says that every winner needs. Nine of ten winners do without:

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| the chunks alone, s | 34.3 | 37.2 | 39.2 | 32.3 | 37.9 | 37.1 | 34.7 | 36.7 | 37.2 | 40.9 |
| the takeover | 34.5 | 37.3 | 46.2 | 32.5 | 38.9 | 37.2 | 34.9 | 37.6 | 37.2 | 41.0 |
| the new limit (it was 46) | 44.1 | 44.9 | 47.1 | 45.2 | 47.4 | 39.7 | 45.8 | 39.2 | 44.2 | 51.0 |

In seed 3 the first read is a poll, sent 25 ms before a bid that does not wait for it. It takes 3.5 s of the link, so a program that cancelled it would pass.
The new limit stays, since it is tighter in seven seeds. `TestATakeoverOverASlowLinkEndsWithinThreeLeases` has the old one again, and seed 3 is the open bug tail-1, with a marked test.
No fix was tried: a read of the head cannot be cancelled today, and there was no time for a change to the protocol.

**`TestSlowLinksToAllFollowersDeposeNobody` is as strict.** Its added client hides a pause among the other clients' writes, which F33's marked test still shows. But it notices slower commits much sooner. Seeds that fail, of ten, as the bucket is made slower:

| the bucket's latency, times | 1 | 1.2 | 1.4 | 1.7 | 2 |
|---|---|---|---|---|---|
| the old story | 1 | 0 | 0 | 1 | 3 |
| the new story | 0 | 0 | 3 | 10 | 10 |

**The rest of test/sim.** No other limit is looser. Some stories now leave out a short run, but CI also runs them in full. No planted mistake is gone, and the search is still of 20,000 seeds.
Six mistakes are now caught by a story in place of the seeds, so nothing checks any more that the random seeds reach those cases. Those six, and 18 others around these changes, were planted again, and all were caught.

## Test functions that are gone from test/ since 89b83890

| test | what checks its claim | agreed |
|---|---|---|
| `TestAnHeirReadsTheValuesOfItsSpill` | `TestAWriteWaitsForAValueWhileAnEntryThatItHasReadIsDropped` | Yes. It replayed a seed, which now means another run. The real loader, like the mended stand-in, looks only for values that are not loaded. |
| `TestEveryConnectedVoterOfFiveServesInAnOutage` | `TestAFollowerCatchesUpInAnOutageThoughTheWritesNearlyFillTheWindow` | Yes, for the same reason. Its planted mistake is caught. |
| `TestFlushedWritesSurviveThoughTheHeadTheRecordsAndEveryDiskArePutBack` | nothing, on real processes | No. 7682a3d7 wrote an unrelated test over its file. It is back, unchanged. |
