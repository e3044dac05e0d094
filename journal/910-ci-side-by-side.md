# 910: CI runs its tests side by side

**The problem.** `.ci/run` took 52 minutes on 32 cores, and often failed by chance. It was ten stages in a row. A story uses a third of a core, and eight ran at once,
in one process that also relayed all their links. So the machine mostly waited, and one pause of that process was a partition for eight clusters.

## What was built

[The runner](../test/runner) reads the table in `.ci/run`. [Testing](../docs/design/testing.md#how-ci-runs-them) says what it does. These were the choices.

| question | chosen | not chosen, and why |
|---|---|---|
| How are tests found? | Each stage is an ordinary `go test` command or script. With `-exec`, the go command hands the runner each binary with its flags and environment, and the runner asks it for its tests. | `go test -c` for each package repeats the go command's knowledge of flags and directories, and the scripts' setup. A list of tests would go stale. |
| Who schedules? | A weighted semaphore, longest first. | gotestsum reports well, but runs one `go test`, which packs by a count of packages. GNU parallel packs by a count or by the load average. A job here takes from 0.01 to 5 cores. |
| What is a job? | One test with its subtests. | A package: the longest sets the time, and its tests share a process. A subtest: it cannot be listed without running its parent. Batches of quick tests would save a little, at the price of a second kind of job. |
| By what is it packed? | Recorded costs, and a meter that holds back new jobs while the cores are busier than planned. | Guessed costs alone. In the first run a story with six clusters under the race detector counted as 0.9 cores, and took 3.6 of the 10. |
| Where do the nodes write? | An ext4 for each job, on a loop device in memory. Making one takes 18 ms of a core. | The machine's disk: see below. tmpfs has no real sync, and one test needs ext4. |

## Wrong guesses

- **"The disk matters only while the builds write."** With some 60 clusters on the machine's disk, a sync of 4 KB took 1.3 s at the median, and 2 ms when they were stopped.
  About 130 threads waited in the block layer's throttle, and three stories had failed within three minutes. Other work was loading the machine too. On a disk of its own a sync took 0.2 ms.
  The stories no longer meet a real device's latency in CI. They never relied on it: `kill -9` leaves the page cache, and slow, full and frozen disks are faults that stories make. `go test` by itself still uses the real disk.
- **"`nice` makes the simulation give way."** Where Linux groups by session, each session gets an equal share whatever its processes' priority. That protects stories from each other, so each job has a session.
  An idle job lowers its session's priority too.
- **"No test needs the network."** `go install` asks the checksum database, so the release's tests keep the machine's network.

## The same checks

No test's limit, load or seed changed. `-timeout`, which only guards against a hang, now applies to each test in place of each package.
Vet and staticcheck now cover every module, with the tags `tools` and `apiextensions`. A skip passes only if `.ci/skips` expects its reason.

About 110 tests that take over two seconds now skip under `-short`, as CONTRIBUTING.md asks. The stages `tests` and `simulation` run them all.
None was moved to `testing/synctest`: a test that only waits books next to nothing, and none is on the critical path.

Every test function of 89b83890 outside the simulation (2,012) was compared with the runner's verdicts. Seven had none, and the old CI ran none of them either:
the six of test/promises/fault, and the API server's unmodified integration tests. All 477 of the simulation and the models had one.

## What each stage takes

These are from a machine whose load was 100 to 400 from other work, which inflates both columns.

| stage | core-seconds | its longest test, s |
|---|---|---|
| builds: nothing changed; a new clone; a cold cache | 350; 1,900; about 5,500 | |
| lint | 300 to 500 | |
| simulation | 7,100, of which 1,200 went to four mistakes whose seeds were stale | `TestSeeds` and the mistakes, 1,700 core-seconds each, on all cores |
| tests | 2,800 to 3,250 | 110 |
| race | 6,000 to 6,450 | 140 |
| race-in-nodes | 4,600 with all subtests at once; 3,470 with two | 170 |
| compat, in three ways | 1,270 | 300 |
| kubernetes, in three ways | 670 | 220 to 410 |
| promises, ops, release, stores | 250 | 60 |

So processor time binds, and no one test does. About 24,000 core-seconds are 12.5 minutes of 32 cores with none idle.
With all of this in place, the two stages with the race detector passed together in 637 s on 28 busy cores.
`go test -short ./...` took 162 s on four busy cores, with much of the project to compile. Before the skips it needed 720 core-seconds.

## Tests that failed by chance

| test | cause | what was done |
|---|---|---|
| `TestRoutesRideOutTheLossOfTheirNode`, `TestRandomMixOfFaults` | Five or six clusters shared one process, and so one share of a busy machine. Nodes logged stalls of a second. | Two run at once under the race detector, and three without. |
| Eight more stories with the detector in the nodes, in the first run | The costs were guessed, and the disk was shared. Stops timed out, and nodes were not ready in time. They were not traced one by one. | Recorded costs, the meter, and a disk for each. |
| `TestABadEventIsCaught/dropped`, `TestAWriteWhoseReplyIsLostTakesEffectOnce` | The generator sends at a fixed rate to a few keys. Once starved, its waiting writes conflict, and it never catches up. With three cores the second takes 1 s. | Nothing but the packing. |
| `TestANodeThatStartsWithTooLittleMemoryForTheDataSaysSo` | Under the detector it needs 165 core-seconds within its two minutes, and did not get them. | Nothing but the packing. |
| `TestARunningNodeKeepsABacklogThatTheHeadOfACopyHasPassed/cloned`, once | The product's. A follower lost its leader, and followed the clone's leader 60 ms before it halted. At home it then refused to start, since its disk held an epoch of which the bucket has no trace. | Mended: see journal page 986. |

Two stories skip themselves if the machine is too slow for their setting: `TestLeaderWithALongTimeoutUploadsNothingAfterAShorterPause` and
`TestAHaltedNodeWithAConfirmedWriteDoesNotSendTheOperatorToASecondWinner`. Such a skip now fails the run. Neither skipped in these runs.

## The first whole runs

Other tests used a few of the 32 cores during both.

| commit | seconds | of which builds | failures |
|---|---|---|---|
| f8350339 | 1,015 | 128 | [A seed](bugs/bug-seeds-3-spilled-uploads-pile-up.md), and four skips that `.ci/skips` did not expect. |
| f2a7e11f | 955 | 96 | `TestWhatIsCountedAddsUpToTheLiveHeap`: the checkpoint's keeper held memory. |

In the first, the shared pool averaged 18 cores of its 28, because memory was booked too dearly. The second had three quarters of the memory, and `-load 0.85`. Its peak was 61 GB.
Both miss 900 s. The two stages with the race detector take 10,400 core-seconds of 22,400, and the simulation 5,500. The reserved cores are free after 375 s, and the shared pool does not use them.
