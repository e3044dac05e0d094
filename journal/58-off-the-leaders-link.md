# Taking followers off the leader

A leader compressed every entry for each follower, and sent it to each ([56](56-what-gives-way.md)).

## Compressing once

s2 streams can be laid end to end, so entries are compressed once and spliced into each peer's stream, with no change of format
(6bb25fc). That shared only what was sent in one step. Under load followers lag, each by its own amount, and the profile showed most of the
compressing still there. Runs are now kept for 64 MiB (e557393).

**Does compressing to voters pay?** Not in speed, on loopback. Three nodes on 24 busy cores, one run each, offered 24,000 to 60,000 writes a second,
confirmed 21,700-23,200 with it and 22,600-24,500 with `--peer-compression=false`: about 4% more. It stays on, since it
[halves the bill](07-bytes-between-nodes.md), and between our machines the links were the limit even with it.

## Relays

Then the leader stuck at 430-520 MB/s with cores to spare, while its voters sent nothing. We thought of having learners *pull*
committed entries from a follower, but that needs a second copy of the windows and rewinding, and its own argument for safety.
Instead the leader still runs each learner's stream, and a voter only [fills in the entries](../internal/replication/protocol/relay.go)
(567b716). For safety that is one more lossy network, which the simulation already has. It costs a hop, so it is on only above 256 MiB/s.

The hard part was when to give a relay up.

- **When its learner gets no further for 200 ms** was the first rule. After a takeover the new leader sent 339 MB/s and its voters
  almost nothing: any pause of a learner, or of the leader, looked like a failed relay. Now a learner that hears nothing says so,
  and only one that *speaks* and gets no further counts (ffd260e).
- **Falling back on the leader** feeds itself. In run g all ten learners ended up there, filled its link, and so slowed the commits.
  Now another voter is tried first (7e8a45d).
- The simulation found that a learner which hears a restarted leader *only* through a relay took it for dead, for ever.

## Every run

500,000 watchers, 10 GB, and the generators as in [scaling.md](runs/run-2027-01-05-separate-machines.md). The machines changed between most runs and
their hosts were crowded, so the rows show what gave way and not what each change gained. Writes confirmed a second, and p99 to the last watcher,
at 30,000 offered:

| run | what was new | voters + learners | result | what gave way |
|---|---|---|---|---|
| a | the line; compressing once a step | 3 + 6 | 26,100; 7.5 s | compressing for those that lagged |
| b | runs kept | 3 + 6 | 20,400; 21 s | the leader's link |
| c | `GOGC=60` | 3 + 6 | 21,700; 25 s | the same |
| d | relays | 3 + 6 | 26,200; 25 s | two learners, sending over 200 MB/s to watchers |
| e | more nodes | 5 + 12 | 21,700; 13 s | the leader's step, beside a collector that hardly rested |
| f | learners speak up; `GOGC=50` | 5 + 10 | 26,900; 61 s | the four learners of two voters; we suspect their links |
| g | paths run dry before they change | 5 + 10 | 8,700; 104 s | all fell back on the leader; hosts took up to 48% of the time |
| h | another voter first; `GOGC=40`, `--recent-bytes 1GiB` | 5 + 10 | 19,000; 37 s | links of 57-250 MB/s; the leader's host took 19% |

Run d did not reach its audit: at 40,000 its watchers fell behind the minute of history that we had kept, and were rightly told so.
No run had a needless takeover. We measured the links only from run g on, and should have from the first.

## Not built

**Slowing writers for the learners' sake.** It would keep watchers current under overload, but let one sick learner slow everyone.
**Sending a value as its difference from the last.** Every node holds the old one, and the links are what gives way first.
