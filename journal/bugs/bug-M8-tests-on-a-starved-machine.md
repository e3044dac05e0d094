# M8: tests that a starved machine could fail, and a restart that gave up on its port

A busy machine stalls a process for up to 0.9 s. A review named the tests that this could fail.

| test | whose fault | what was done |
|---|---|---|
| Any `Kill` and `Start` in a row | The product's. A node waited one second for the last process's deathwatch to free its ports, and then exited. | It waits ten. `TestAStartingNodeWaitsForAPortThatIsHeldForSomeSeconds` failed before. |
| Both `TestWithoutTheBucket...`, the full disks, and all that call `killWithUnflushedWrites` | The product's: K1. | Nothing in the tests. |
| All of `test/recovery` | The deadline began before the binary was built. | It begins once the cluster is up. |
| `TestSlowBucketHoldsUpNoWrite...` | It allows no takeover, at a leader timeout of 250 ms. | The small run has 1.5 s, which is still less than one of its puts. `-full` is unchanged. |
| `TestStatusWorksUntilAndAfterTheLastNodeIsGone` | It compares the leader in two runs of the command. | A leader timeout of 5 s. |
| `TestLeaderPausedPastItsLease...` | It read the head after the pause, and could take the successor's epoch for the deposed one. | It reads the head before, and checks whose it is. |
| `TestReadinessSaysWhatIsMissing` | A takeover fitted between its two pauses. | They are made together. |
| The relays of `test/cluster` | Searches of the kernel's sockets starved them. And a child between fork and exec holds a listener that was just closed. | Eight searches at a time, and a listener waits for its address. |

These were left as they are. Each needs a stall of a second or more at one moment, and none has been seen to fail so: `TestLosingAMajorityOfDisksStopsWritesUntilTheyReturn`, `TestTheSurvivorsLogIsKept`,
`TestWhatWasGivenUpNeverComesBack`, `TestOldDisksAreHarmless` and `TestALargeDeletionTakesOneRevisionOnEveryNode`.

**Cost.** A node whose port really is another's takes ten seconds to say so.

**Attacked.** Read by a second reader: no assertion was loosened. With a leader that waits for a put inside its step, `TestSlowBucketHoldsUpNoWrite...` still fails at the longer timeout.
A stall of under 1.5 s is now seen only by `-full`.

## Three more, from a run of all the tests at a load of 130

- **`TestSilentSocketsDoNotKeepAPeerOut`** spoke for a peer whose own transport was running too. That one's stream could replace the test's before the welcome. The peer is now closed first.
- **etcd's Go client panicked** in `test/faults`, with "send on closed channel". No node had ended a watch for damage, which leaves the answer to the client's own cancellation: by its code, it panics if that
  and a progress notice arrive while the watch's goroutine is kept from finishing. We did not reproduce it. The load now keeps those answers, and only those, from the stock client, which shows them to nobody. Its bare streams still check them.
- **`TestUnderRetentionTheBucketLevelsOff`** failed again, since its generator fell 7,000 writes behind and a watcher was rightly compacted. [It was replaced](bug-K10-one-point-of-a-sawtooth.md).

## And six under the race detector, at a load of 170

- Two cases of **`TestMajorityTakesOverFromALeaderThatIsCutOff`** lost all their links at once, and not only those that were cut. The relays ask the kernel who dialled. For a socket that had been closed they
  went on to search its whole table three times, and with the bound above those searches held up the questions of every story in the process. A closed socket is no longer searched for, and only searches take turns.
- Four stories confirmed 13 to 50 writes a second, and ran out of time: the small spare, the store at its quota, garbage on every port, and the full disks. None gave a wrong answer. They were left as they are.

## One that failed once in 300 runs

`TestADiskThatKeepsLosingValuesIsLeftAloneForAWhile` woke at the very instant of the cache's own timer, which could then drop the segment before the marking that was meant to come too early.
It now wakes between two ticks, and passed 2,400 runs.

## One that began its outage too soon

`TestDisksThatTheLogFilledDuringAnOutageMendByThemselves` failed on a quiet machine, with no write confirmed. It began the outage as soon as the head on the emulator's disk named three voters. The leader
never got to go by that head, so the empty set of voters stayed in force, and rightly nothing was confirmed without the bucket. The race was there before, for as long as the put's reply took, and
[R1's second fix](bug-R1-a-head-that-is-put-back.md) lengthened it by a put of the record. That is a cost of the fix: writes stop at once if an outage begins just as a cluster gains its voters.
The story now waits until the nodes are ready, as the others do. Its load, limits and checks are unchanged.
