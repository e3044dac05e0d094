# Do the fault stories have teeth?

A clean first run is what a good system looks like, and also what a blind test looks like.
The checker's own tests show that it objects to a corrupted record. They don't show that a story ever
*produces* such a record. So we broke the product on purpose, one line at a time in a scratch copy, and
ran the story aimed at that line once, at the small size (`go test ./test/faults -run NAME`).

| the mistake | where | story | what objected |
|---|---|---|---|
| a leader answers reads without being vouched for | `leader.vouched` | `CutOff/from_both` | real time |
| the same | | `PausedWithin` | **nothing, at first** |
| a node reads without asking the leader | `member.Sync` | `KilledNode/leader` | real time |
| after restarts, `r` answers close an epoch | `Machine.closedBy` | `RolledBackDisk` | five checks: a revision confirmed twice, porcupine, watches... |
| a taker ignores the others' logs | `Machine.findTip` | `RolledBackDisk` | the same five |
| the same | | `DamagedLog/corrupt` | nothing |
| a lapsed lease closes an epoch that has voters | `Machine.closedBy` | `LosingAMajority` | the story: a takeover with one disk of three |
| request ids are not remembered | `State.Decide` | `KilledNode/leader` | applied twice; a false "never" |
| a waking leader puts the head before reading it | `Machine.mayPutHead` | `PausedPast` | the emulator's log |
| the leader lease never lapses | `leader.leased` | `LeaseLapses/errors` | the story: a write confirmed after the lapse |

Every mistake was caught by some story. Two things were learnt.

**The paused leader had the news waiting for it.** The story paused the leader, waited for a successor,
and only then cut the leader off. We think that the followers' messages were by then in its sockets, so
that it stepped down before it served a read. The story now also cuts it off at the moment of the pause,
and both the real-time check and porcupine catch the mistake.

**"Starts no put, but one may be past the check" can't be tested as written.** The likeliest bug is a
single stale put of the head, and a test that forgives one request forgives exactly that. So the story
pauses the leader while the emulator's log shows its put of the head unanswered. There is only one in
doubt at a time, so none can be past the check, and any that comes after waking is a violation.
