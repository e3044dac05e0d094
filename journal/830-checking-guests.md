# The promise check, with guests and encryption

Decision: while the line is open and the bucket is late, a leader begins no change of the voters. The checker has a plan for guests. 2027-01-08. Stands.

## What was found

**With five voters, a follower's death early in an outage shut the line.** In *guest-dead-leader* (seed 8304) a follower was killed 3 s into an outage, and the leader 4 s later.
Three voters were left, and none served until the bucket was back. Nothing was lost. The leader had set out to drop the dead voter, for which it shuts the line, because `keepsVoters` waited for the lease to lapse or for a spill.

| option | why not, or why |
|---|---|
| Call it a limit | The design says that the line is open while the bucket ails, and five voters are there to outlast two deaths. |
| Keep the voters whenever the bucket ails | Every put to a bucket that is steadily slow counts as ailing, though a change could land there. Not built. |
| **Keep them while the leader is bound and the bucket is late** | That test adapts to a slow bucket. With `--succession` off nothing changes. The same fault then stopped writes for 0.07 s. |

A voter that dies before the leader has noticed the outage can still leave the line shut, as the manual says.

**Two planted mistakes were no longer caught after that change.** Each now has a story that needs no luck.

- "An heir seals only the present epoch" hung on one seed, and a search of 2,000 more did not catch it. We did not find out whether it had been lost before the change.
- "A bound leader drops a voter that has sealed for an heir" was mostly hidden by the new rule. Its new story has an idle leader, which has yet to notice the outage.

**The list of promises lagged.** Promise 68 had no word of the pass, and long lists had no promise.

## Runs

The machine was shared, with a load of 30 to 240. The failure above was the only one.

| build | what ran | seeds |
|---|---|---|
| d83cd896 | seven of the longest runs; the first four for guests | 43798001 to 43798008; 8301 to 8304 |
| 35d93e15 with the fix | all 28 runs of every plan but `fast` and `full` | 43832502 to 43832528; 43860101 to 43860129 |
| df598539 | failovers and lists with `-race`, `clobberfree=1` and 8 GiB, for the store's blocks and longer generations | 8305 |
| d7af0297 | `fast`, at a mean of 1,864 writes a second; five other runs again | 43895807; 43910715 to 43910728, and 8306 |
| d7af0297 | the power cuts, at 800 writes a second | 892230 to 892233 |

In `fast`, porcupine gave up on four keys, which the other rules still judged.

## Readings

- No rule was loosened but by one exception: `fencing` allows a write under `/probes/` once the deposed process has been killed. That is its successor's test of the bucket. Only *drop-key-\** claim it, and two tests bound it. We accept it.
- The store's blocks are never reused. A version that the collector takes for bytes is made in one place, and points only into itself.

## Again, after the last fixes

A checker who wrote none of the code ran every plan but `full`, and the power cuts at 3,000 writes a second, on 1c993e62. **All 33 runs passed, each at its only attempt.**
Eleven ran at a time, mostly at a load of 50 to 99. Each of the 52 rules was exercised by some run.

| what ran | seeds | result |
|---|---|---|
| 29 runs of the plans | 44228101 to 44228129 | No promise broke. *guest-dead-leader* stopped writes for 0.06 s. |
| power cuts of three and of five voters | 228130, 228131 | Every promise held, over 253,755 and 271,839 revisions. |
| the stages `teeth` and `proof` | 228132, 228133 | The build that does not sync was caught, and a cut lost what was not synced. |

`fast` had a mean of 2,709 writes a second. Porcupine gave up on four keys again and gave no verdict, so only the other rules judged that run.

These faults stopped writes for over 8 s. Each takes away what writes need, and `recovery` held after each. We did not trace the gaps in the nodes' logs.

| fault | longest gap, s |
|---|---|
| *lose-most-disks*, *kill-all-lose-most-disks* | 35 |
| *guest-head-missing*, *guest-head-rolled-back*, *read-only-on-old-head* | 32 to 33 |
| *chaos*, *rotate-key-chaos* | 17, 8.5 |
| *head-put-back-at-once*; *cut-snapshots-short*, which kills leader after leader | 11 |

Seed 790290 of `TestGuestSeeds`, which [once failed](790-guests.md), passes on this build. That shows no fix, as the build may draw other dice.

**Second readings.** The checker and the two pages of promises are unchanged since ed2b59f9. We accept all of these changes.

| change | what we saw |
|---|---|
| b2f7f9dd | Three planted mistakes each make one edit where they made two, which is stricter, and their old stories stay. Only the new stories turn on the two new faults. A cost: after a collision, a copy of that chunk that hangs gets no second beside it. |
| af5db436 | A second save may still replace the entries, but their name fixes their range and checksum. Its test fails without it. |
| 5f7b5bea, 1c993e62 | The gateway charges for each of its streams, and the server then neither takes nor releases one. Their test fails without them. |
| 0ff6bfa2 | It changes only when writes are refused. It looks at the sum of unsent responses, so any change in that makes a paused client's count again. Its test fails without it. |
| a202dabc | A leader keeps its voters only while a quorum of them is active, and no rule of commits changes. Its planted mistake is caught. |
| the faults for guests | *guest-copy* and the void passes check only that a node does not serve, so one that failed for another reason would pass too. |

## Not checked

A guest on a full disk, a recovery while a guest runs, and a guest with 4 GB.

## The last 200,000 seeds

On 1c993e62, `go test ./test/sim -run 'Seeds$' -seeds 50000` ran from 95000000, 96000000, 97000000 and 98000000. That is 200,000 of `TestSeeds` and 66,000 of the other kinds.
One failed, on a limit of time: 98037833. A minute after its faults had ended, nodes still had a backlog on their disks. The flushed tip moved by about 30 entries a second, and was 127 behind.
Writes were being confirmed, and no rule of safety broke. We did not find out what held the uploads to that pace. It is in the known issues.
