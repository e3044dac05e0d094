# Forcing the failures that looked like chance

**Problem.** Five tests had failed in CI with no known cause, and were then given quieter cores. Each might hide a bug.

**Method.** Four of them ran in a loop for 45 minutes under the race detector, on the real disk, and on two cores that compilers and other clusters also used. The machine's load was 90 to 150, so this was far harsher than CI. Nodes stalled for 0.5 to 1.4 s every few seconds.
The first three rounds had none of this release's fixes to the protocol, and the last had them.

| test | runs, failed | what the failures showed |
|---|---|---|
| `TestRoutesRideOutARandomMixOfFaults` | 4, 1 | No record lost a write or missed an event. The one failure was new: since [K51](bugs/README.md#since-v050) package `client` takes a slow answer's delay off its TTL, and the story wanted the whole TTL. The original failure did not come back. |
| `TestAWatchOutlivesDamageToTheBacklogOfAFollowerWithANewDisk` | 4, 2 | Neither was a stalled watch. In one, the first 150 puts took 120 s, which is all that the story has. In the other, the first leader had not finished taking over. |
| `TestARunningNodeKeepsABacklogThatTheHeadOfACopyHasPassed` | 4, 4 | Its four subtests run twelve nodes and more, behind a relay in the test's own process, which the detector slows. Requests to the bucket moved no byte for 15 s. No run showed a lost write, but most did not get as far as the copy. |
| `TestWhatAReleaseStoredOpensInPlace…`, three fixtures | 2, 1 | The emulator answered no listing for 15 s at a time, for 90 s, while the node ran. Its stacks were not kept, so the cause is not shown. It takes a lock around its renames, which a busy disk can hold up. A failed test now keeps those stacks too. No node failed to stop. |

**One cause in the product was found,** by the simulation and not by these runs: [a stall of 130 ms held a bid back](bugs/bug-unshown-N8-a-starved-node-never-leads.md), with three voters as with none.
That fits "waiting for the bucket to answer" in these logs, and the 11 s without a leader in `TestStorageSuite/RunTestWatchFromNonZero`. But stalls of over half a second still hold a bid back, and the last round failed as often as the others. So the fix is not shown to have ended any of these.

**Not tried:** the storage suite itself on starved cores, and the three floods that skip under the detector.

**A wrong guess.** We expected two cores to be like a slow CI. With neighbours they were so slow that every story ran out of its two minutes before it reached its subject. `.ci/run -starve` overbooks by two, which is a likelier place for a real race.
