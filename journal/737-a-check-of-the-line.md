# A second reader's check of the line of succession

Decision: a mark carries its award's last turn, a voter keeps its times across an heir's first word, and a bound leader steps down for a voter that sealed in vain. 2027-01-08. Stands.

We read [the line](700-the-line-of-succession.md) and [trusted disks](701-trusting-disks.md), and tried to make them lose a write, serve a stale read or fork the history. None of that happened.
Five other things did, all only with `--succession`. Each test failed before its fix.

| what went wrong | cause | now | test |
|---|---|---|---|
| The head was put back after a crash under an unclaimed heir. The nodes would not start, yet `cairn recover` saw no loss and advised giving all three up. | A node that starts saves its log under the mark with the higher epoch. That was the log's own, which has no counter. | It keeps the head's mark if that awards the log's epoch. | `TestDisksThatFollowedAnUnclaimedHeirStillShowThatTheHeadWasPutBack` |
| The head was lost instead. The operator had to choose between two logs that ended at the same revision, and only one had the confirmed write. | No object showed that the heir's epoch was won in this bucket. | The award in the log's mark shows it. | `TestARebuildKeepsTheWritesOfAnHeirThatNoHeadNamed` |
| An heir failed within a round trip of its start. The next led, and confirmed nothing until the bucket was back. | The first Append has no times, and replaced those that the voters had. | They keep them. That is no different from missing the Append. | `TestTheOutageLeaseOutlastsAnHeirThatFailsBeforeItIsAnswered` |
| A voter sealed for an heir who then heard the leader again. It served nobody for the rest of the outage. | A leader outlasts a seal in an outage, since no bid could land. An heir needs none. | While the line is open it steps down, which cost 0.38 s (at worst 0.43 s) with the fault itself. | `TestAVoterThatSealedForAnHeirWhoNeverCameIsBroughtBackInAnOutage` |
| The same in an outage's first seconds. | The leader shuts the line to drop that voter, and the put stays in doubt. | **Open, as H37.** | `TestAVoterThatSealsInVainAsAnOutageBeginsIsBroughtBack` |

The model has no clocks and no rebuild, and stepping down is always safe, so it is unchanged. Both changes to the protocol have a planted mistake. With the setting off, a mark is byte for byte as before.

Our first idea was to count every epoch up to an award's last as won. But a rebuild only asks that the *dropped* log be of an earlier epoch than one that was won, so a copy's bid would then have replaced this bucket's tail.
The log's own mark must award its epoch, and a record here must tell of the same leader. `TestARebuildDoesNotChooseBetweenTheBucketsBranchAndACopys` has a case for that.

The last two stories began as one, which still failed after the fix. We split it, and allowed the mended one 9 s instead of 6, since the voter may have sealed the next turn too.

## What held

- `TestUnclaimedHeirSeeds` is new: leaders fail while some or all nodes lack the bucket. Half of its seeds delete the head or put one back, 40% trust their disks, and 30% restart nodes with other settings. 2,000 passed before the fixes.
- 3,000 fresh seeds of `TestSuccessionSeeds` passed after them.
- 120 runs of four short faults each, all within one outage, had to end with every node serving. That found the fourth bug. The seeds cannot, since they ask for service only once the bucket is back.
- Beside an unclaimed heir, with real processes, `restore --time` refuses and `cairn backup` warns.
- Read-only nodes, the turns running out, and the default protocol were only read, beside the stories that they had. Key leases and the backlog on disk are in the seeds.

## Gaps with five nodes

We did not reproduce those of 0.54 and 1.3 s. In 180 simulated deaths of a silent leader, with and without zones, and with links of up to 15 ms, none reached 0.5 s.
With five real processes in zones, 18 leaders in a row were paused within one outage, under light load. A write sent at each pause took 0.20 to 0.22 s, and all were kept. So we suspect the busy machine.

One way to a longer gap did show. A voter times a leader's silence only once that leader has called it a voter, which a new one does when its peers have answered, or after a second.
An heir that was paused before any answer cost 1.9 s. The code is the same for the winner of a bid, so we left it.
