# 1170: CI within its cores

**The problem.** `.ci/run` took 1,240 to 1,360 s and 34,000 core-seconds on 32 cores, at a load of 170 to 250. None of four whole runs passed, each for another test.

## Why tests starved

Linux gave each job an equal share, and the simulation did give way: it had 3.5 cores while the other tests ran. The fault was among those others.
A job is booked for the cores that it had when it was last recorded. One that computes on every core has whatever was left then, perhaps 3.5, and takes whatever is left now.
So while one of those ran the machine was always full, and a story's burst got no more than its equal share.
The worst was one of test/upgrade: thirteen clusters with the race detector, in one share.

| change | what it gained by itself |
|---|---|
| The tests of storage, the store and the watch hub get a quarter of the cores, at nice 5. The release's builds run at nice 10. | It takes 4,600 core-seconds out of the pool of the stories, which is now booked to 0.75 and not 0.85. |
| test/upgrade runs three clusters at a time, and the README's command four packages. | Not measured apart. |
| The race detector leaves out bcrypt's rounds. They read only copies, whose making it sees. | They were 11% of the nodes' time in a sample of three tests, one of which signs in. |
| `GORACE=clear_shadow_mmap_threshold` of 8 MiB. The detector then writes its record of a large allocation, where it had mapped fresh pages. | 70 to 54 core-seconds, in a test of large values. Nothing in one of small values. |
| `GOGC=300` for the tests that compute. Nodes keep their own governor. | With 400, 137 to 109 core-seconds in the largest test of the watch hub. |
| A mistake's own seed is tried alone, and its story stops at the first verdict. `-reseed` notes the seeds that have moved. | 1,890 to 1,140 core-seconds, of which 590 were stale seeds. |
| A head's envelope is written and checked without scanning its JSON twice more. | 14% of the simulation's time. |
| Three mistakes that only one seed in 1,000 to 17,000 caught are caught by stories, with the same verdicts. | 460 core-seconds of those 590, and again after each change that moves the seeds. |
| Under `-short` the simulation tells one variant of each story. Its own stage still tells all. | The README's command: from 300 to 200 core-seconds in that package, of 695 in all. |

## The first whole run

It took 1,401 s and 30,850 core-seconds beside the builds, with some 400 more tests. So the goal of 900 s is missed, and no schedule can reach it:
the tests had only about 26 of the 32 cores, and the rest went to the host and to interrupts. All pools waited 239 s for the builds, and half of that was for the release's, with a cold cache.

The guess that the stories' pool now had room was wrong for its first ten minutes. Costs from a starved run are too low, and the meter admitted a long job in any lull of 250 ms.

| cores at the usual priority | threads that waited for one | the wait before each turn |
|---|---|---|
| 17 to 24, in the first ten minutes | 95 to 570 | 0.7 to 1.8 ms |
| 15 to 18, afterwards | 33 to 62 | 0.2 to 0.3 ms |

Two tests of test/e2e ran out of their two minutes then, under the race detector. They had taken 117 and 120 s in the run before, and take 60 s with the cores that they want.
These changes followed. No whole run has measured them one by one.

- Those two tests run on the reserved cores, one at a time.
- The meter goes by the last three seconds too, and long jobs start up to two seconds apart.
- A job's session has a weight in proportion to its booking.
- The release is built last, at a low priority, while the other pools run.

## What was tried and left

| idea | result |
|---|---|
| `GOMAXPROCS=4` for every job | 10 to 14% less in five tests. But it turns off the nodes' governor of processors, which CI would then not run. |
| A timer slack of 0.5 ms, since the runtime's monitor thread takes 17% of a lightly loaded node | 2 to 9% less. It would change every test's timing. |
| Huge pages for the detector's shadow | No gain beyond the noise. |
| The simulation's walk of memory skips fields that hold no pointer | Nothing: it is 10% either way. |
| No instrumentation in zstd and S2 | They read and write Cairn's buffers, so a race on those could be missed. |
| The simulation's collector at 200 or 400 in place of 1,000 | 10% and 5% slower on four cores. It is now at 500, for half the memory. |

## Tests that failed by chance

| test | cause | what was done |
|---|---|---|
| `TestLongSnapshotIsSparedAndDoesNotHoldUpFolding` | Its fake sleep returns at once, so the snapshot went on beside a collection for as long as the scheduler allowed: from 3 to 10 steps in 300 runs. | It also runs with a sleep that outlasts every collection. Only that counts the steps, which are always 10. |
| `TestABadEventIsCaught`, `TestAWriteWhoseReplyIsLostTakesEffectOnce` | An open loop of compare-and-sets on a few keys. Once behind, each write conflicts with all that wait, and it never catches up. | The test slows its arrivals while 100 writes wait. On part of one core the package passed in 53 s, and before it did not end in 60. |
| `TestRoutesRideOutARandomMixOfFaults` | The product's. A write with a deadline of 50 to 200 ms that met a hiccup was late, and so was told `too many requests`. The log of the last such failure is lost; an earlier one has that cause. With the gate's notion of a silence, ten starved runs passed. With 15 times as many such writes and random stalls, one of three still failed. | A node or a proxy now calls so short a wait no overload. |
| `TestRoutesRideOutARandomMixOfFaults` | The product's. A write with a deadline of 50 to 200 ms that met a hiccup was late, and so was told `too many requests`. The log of the last such failure is lost; an earlier one has that cause. With the gate's notion of a silence, ten starved runs passed. With 15 times as many such writes, and random stalls, one of three still failed. | A gate that is not overloaded calls no write one too many whose deadline is under half a second. Eight such runs then passed. The same rule in package client passed nine, but left out stock clients. |
| `TestWhatAReleaseStoredOpensInPlaceWithItsHistoryAndRevisions` | Thirteen clusters in one share, and bcrypt under the detector. | As above. |

## The tests that had become weaker

| test | now |
|---|---|
| A late bidder's guard | A new story, in which it never hears of the commit, catches the loss of that guard alone. |
| The proxy's 3,000 refusals | They are back, also under the race detector. |
| A damaged value under load | It has a story of its own. |
| A second winner with the usual seals | A new story lets its dismissal through. With the records ignored it ends in two histories. |
| "Each spilled chunk calls for the next" | Not mended. In 27 plans, the guard changed the chunks spilled after an outage in two, by 4%. No bound tells the two apart. |
| `test/faults/overload_test.go` | It waits for a new count of the leader's own refusals. |

## The second whole run

It took 1,270 s, and two tests of 12,206 failed, both under the race detector.

| test | cause | what was done |
|---|---|---|
| `TestAParcelIsCompressedOnceForAllPeers` | The loop's raw system calls hid from the detector that a read follows its write. | With the detector the loop makes the ordinary calls. |
| `TestACallerThatWritesAndNeverReadsGetsNoOtherAtItsAddressRefused` | It is a flood and its server in one process. Held to one core it failed in one run of two, and with two to four in none of six. | It and three like it run on the reserved cores. |

About half of the failures in the last four runs were of starved tests. So the shared pool is now booked to 0.65, which costs some minutes.

## The third

The host withheld 57 to 67% of the processors whenever that was read, from the fourteenth minute on, and a search of seeds ran beside it at low priority. Eleven stories failed, most by running out of time, and the run was stopped.
The runner had gone on admitting jobs up to half of its room, however busy the cores were. It now stops at a quarter. The simulation still keeps every processor runnable, and a host knows nothing of its low priority.
