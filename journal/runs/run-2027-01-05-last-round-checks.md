# The checks of the last round

Every run of [the promise checker](../../test/promises) and of [the power cuts](../../test/power-cuts), the failed ones too, with a verdict for each of
[the promises](../../test/promises/LIST.md). No run was repeated to make it pass. Each check has a section, and the newest is last. To add one, copy a section: a row for each
run, and every promise in exactly one row of the verdicts. A promise that no run put to the test is **not tested**, whatever CI's tests say of it.

**Later checks are in [the results of 2027-01-06](run-2027-01-06-checks.md), and in [those that followed them](run-2027-01-06-later-checks.md).**

    go build -o bin/ ./cmd/cairn ./test/faults/cmd/relay && go -C test/promises build -o ../../bin/ .
    bin/promises plan short --bin bin/cairn --dir bin/short --seed N --port-base 21000 &
    bin/promises plan more  --bin bin/cairn --dir bin/more  --seed N --port-base 21100 &
    bin/promises plan fast  --bin bin/cairn --dir bin/fast  --seed N --port-base 21200 &
    sudo SEED=N test/power-cuts

A row that gives only flags is `promises run --quiet 3s` with those. Names such as K1 are bugs: see [the journal](../README.md) and the [README](../../README.md).

## Before the round, at de2a8f9

These come from 26 runs of the checker against this commit, with seeds 9101 to 9120: direct, with TLS and users, through two or three proxies, on three and five nodes, and with
constant garbage collection. They made about 4.4 million confirmed writes, at 300 to 2,600 a second. `promises plan short` shows all the broken ones but 16.

| promises | verdict |
|---|---|
| 1, 3, 5, 7, 10, 45, 46 | **Broken by one fault**, 3 of 3 times: a leader is cut off and replaced, and its last head is put back within a second. The history forks, confirmed writes are lost, and some node never serves again. Under every other fault they held. |
| 4, 9, 18, 19, 20, 26, 27, 28, 44, 15 | Held, except after that same fork. |
| 34 | **Broken**, 9 of 9 times. If the leader pauses for a second, or its connections are reset once, while the bucket is down, no node answers a linearizable read until the bucket returns. |
| 33 | **Broken**, in 10 of 25 runs with locks. A `Lock` or `Campaign` that gave up can land late, and delete its repeat's key. A package test shows that it can also overwrite a proclaimed value. |
| 55, 57 | **Broken by one fault**: a node that cannot reach the bucket keeps a proxy's callers. Their reads that need the bucket hang for up to two minutes, and their watches stand still until compaction ends them. Under every other fault, and under resets, they held. |
| 16 | **Broken for answers**: if the bucket lags by many megabytes, a node with an empty disk answers serializable reads before it has caught up. Held for votes, and for linearizable reads. |
| 2, 6, 8, 21, 22, 23, 30, 31, 32, 35, 36, 38, 40, 42, 50, 56, 58, 59, 63, 64, 66 | Held. For 50, only that a sound bucket is found sound. |
| 12 | Held, but for the node's own record, which a woken leader does upload. |
| 13, 14 | Held at up to about 2,100 writes a second, with 2,000 watchers and under a minute of history. The brief's full size was not run. |
| 17, 29, 53, 54 | Held as far as the checker goes: the calls that it makes, a rolling restart of one build, and the proxy but not package `client`. |
| the rest | Not tested by these runs. |

Reviews with reproductions of their own found more broken promises, also among those that held above: 22, 24, 26, 28, 30, 44, 47, 49, 61, 63, 67, 70, 71 and 72, among others.
At the customer's full size, 11 to 14 held in one run each.

## Before the fixes, at de2a8f9

These shared 32 cores with other work, at a load of up to 90. The checker was that of 324cdf3 for the first five rows, and for the rest had the new faults, as they were being written.

| seed | run | confirmed writes | outcome |
|---|---|---|---|
| 270105 | `plan short`: direct | 64,518 | **Failed.** `reads-go-on`: no linearizable read for 20 s in *bucket-outage-stall-leader* (K1). `place-kept`, once (P3). |
| 270105 | `plan short`: proxied | 65,027 | **Failed.** `no-error`: 60 calls in *bucket-cut-follower* (X7). |
| 270105 | `plan short`: kept | 36,324 | Passed. |
| 270105 | `plan short`: head | 10,022 | **Failed.** The history forked, 27 confirmed writes were lost, 17 rules broke, and a node never served again (R1). |
| 270105 | `WRITES=800 test/power-cuts` | 232,249 | Passed all four stages, with 51 cuts on three and five nodes. The build that does not sync was caught. |
| 270111 | `--faults restore-twice,recover-twice,import,slow-watchers,read-only-node` | 22,308 | **Failed.** `new-history` for all three tools (O2, G2). `watch-prev-kv`, 567 times (W3). `watch-kept`, on the read-only node alone (W10). |
| 270112 | `--faults shrink-slow-leases,read-only-on-old-head`, with TTLs of 30 s | 11,215 | **Failed.** `lease-kept` (G1). `lost-head`: the read-only node got ready (O12). |
| 270113 | `--secure --proxy 2 --faults import,slow-watchers,read-only-node,read-only-at-endpoint` | 46,930 | **Failed.** Stale answers through the proxies broke `real-time`, `porcupine`, `watch-start`, `revoked` and `permitted` (X9). `watch-kept` (W10), `new-history` (G2). |
| 270114 | `--churn --mounts --faults hang-disk` | 16,453 | **Failed.** `watch-complete`: a replay got nothing, while `/serving` succeeded (M1). |
| 270115 | `--large 0 --rate 50 --faults shrink-slow-leases`, with TTLs of 30 s | 3,991 | **Failed.** `lease-kept`: all six earlier holders, and the five new ones that were judged (G1). |
| 270120 | `--faults shrink-slow-leases` | 8,616 | **Failed.** `lease-kept`: all six earlier holders, and the one new one that was judged (G1). |
| 270117 | `--proxy 2 --relay bin/relay --faults none,dead-leader,reset-proxy-links,proxy-cut-follower,bucket-cut-follower` | 48,972 | **Failed.** `no-error`: 41 calls in *bucket-cut-follower* (X7). `unbroken`, once: see below. |

`plan fast` and `plan full` were not run.

**One failure was new.** Through package `client`, a quiet watch was ended by a compaction of a revision that was 30 s old. It had been moved once by a failover, and from 20 s later
its connection was reset again and again. It got no checkpoint in all that time. A stream's first checkpoint is due 10 to 30 s after it opens, so by the code one that keeps breaking never gets any.

| promises | verdict |
|---|---|
| 1, 4, 7, 9, 10, 15, 18, 19, 20, 26, 27, 28, 30, 44, 45, 46 | **Broken** by the fork after *head-put-back-at-once* (R1). |
| 3, 5 | **Broken** by that fork. Also 3 by a read-only node behind a proxy (X9), and 5 across the tools (O2, G2). |
| 21, 54, 63, 64 | **Broken** by a read-only node behind a proxy (X9). |
| 22 | **Broken** for a slow watcher (W3). |
| 23, 74 | **Broken** on a read-only node (W10, O12). |
| 33 | **Broken** (P3). |
| 34 | **Broken** (K1). |
| 47, 75, 76 | **Broken**: revisions are used twice, and watchers cross over (O2, G2). |
| 55 | **Broken** (X7). |
| 57 | **Broken** once, as above. |
| 79 | **Broken** by a disk that hangs (M1). |
| 80 | **Broken** (G1). |
| 2, 6, 8, 16, 31, 32, 35, 36, 38, 40, 42, 56, 58, 66 | Held. 16 is known to break (P5), with more lag than these runs had. |
| 12, 13, 14 | Held at about 300 writes a second, with 2,000 watchers and under a minute of history. |
| 17, 29, 49, 50, 51, 59 | Held as far as the runs go: the calls that the checker makes, a restore of the latest moment, a sound bucket found sound, keys without leases through a snapshot, and proxies that find the nodes. |
| 11, 24, 25, 37, 39, 41, 43, 48, 52, 53, 60, 61, 62, 65, 67 to 73, 77, 78, 81 to 90 | **Not tested.** |

### Do the new faults raise false alarms?

These ran against de2a8f9 with trial patches for G1, W3, O2, G2, O12, X9 and M1, which were written only to confirm each cause. They give no verdict on any commit.

| seed | run | outcome |
|---|---|---|
| 270116 | `--faults restore-twice,import,slow-watchers,read-only-on-old-head,shrink-slow-leases`, with TTLs of 30 s | The first four passed. `lease-kept` failed for five holders. Writes took up to 8.5 s, so two in a row use most of the 20 s that such a holder has. The TTL is now 60 s, as in G1's first reproduction. |
| 270119 | `--faults shrink-slow-leases` | The six earlier holders kept their leases. The four new ones that were judged lost theirs, which that patch does not mend. |
| 270118 | `--churn --mounts --faults hang-disk` | Passed. |

## While the fixes were landing

These ran early, to find what the fixes had broken. They are of several commits, none of them the last, so they are **no check of the result**. The checker was that of d06a98f.
The machine's load was 45 to 170.

| commit | seed | run | confirmed writes | outcome |
|---|---|---|---|---|
| 460a12b | 270121 | `--faults restore-twice,recover-twice,import,slow-watchers,read-only-node,read-only-on-old-head` | 25,913 | **Failed** as at de2a8f9: O2, G2, W3, W10 and O12 were not yet fixed. |
| d06a98f | 270122 | the run "direct" of `plan short` | 66,234 | Passed. |
| d06a98f | 270122 | its run "proxied" | 65,177 | **Failed.** `no-error`: 85 calls in *bucket-cut-follower* (X7, not yet fixed). |
| d06a98f | 270122 | its run "kept" | 29,753 | Passed. In *chaos* no write was confirmed for 19 s, which is not judged. |
| d06a98f | 270122 | `WRITES=800 test/power-cuts three teeth` | 199,520 | Passed, with 22 cuts. |
| 005423c | 270123 | `--faults slow-watchers,read-only-node,read-only-on-old-head` | 24,624 | Passed. |
| ff1f66a | 270124 | `--faults restore-twice,recover-twice,import` | | **Did not start:** see below. |
| ff1f66a | 270124 | the run "proxied" of `plan more` | | **Did not start.** |
| ff1f66a | 270124 | the run "head" of `plan short` | | **Did not start.** |
| 1c92df8 | 270125 | `--faults restore-twice,recover-twice,import` | 4,654 | Passed. |
| 1c92df8 | 270125 | `--secure --proxy 2 --faults read-only-at-endpoint` | 18,342 | Passed. |
| 1c92df8 | 270125 | the run "light" of `plan more` | 4,305 | Passed: six earlier holders and five new ones kept their leases, and one was not judged. |

**Three runs never had a healthy cluster,** all in the same two minutes, and before any fault. In the one whose logs were read, the nodes' greetings timed out in the checker's network, which dropped 363 connections
because it could not tell whose they were. It learns that by reading `/proc/net/tcp`, which a minute later still had 46,000 rows from other work, at a load of 170. That is the likely cause, but it was not proved.

| promises | verdict, by the latest run that tested each |
|---|---|
| 54, 55 | **Broken** (X7). |
| 1 to 10, 15, 16, 18 to 23, 26 to 28, 30 to 36, 38, 40, 42, 44, 56 to 58, 63, 64, 66, 80 | Held. The faults that broke them by R1, and 57 through package `client`, were not run. |
| 12, 13, 14 | Held at about 300 writes a second. |
| 17, 29, 45, 46, 47, 49, 50, 51, 59, 74, 75, 76 | Held as far as the runs go. For 45 and 46 that is a head that was put back while the nodes were stopped. |
| 11, 24, 25, 37, 39, 41, 43, 48, 52, 53, 60, 61, 62, 65, 67 to 73, 77 to 79, 81 to 90 | **Not tested.** |

### Other runs of that time

Those who made and attacked the fixes ran these, on their own working trees. They are taken from their notes, logs and pages of the journal. Most recorded no commit, and some no seed.

| commit | seed | run | outcome |
|---|---|---|---|
| not known: R1's first fix, before its last tuning | 31007, 9104 | `--faults head-put-back-at-once` | Passed. |
| the same | 9112, 9118 | `--faults head-put-back-at-once` | **Failed.** `place-kept` alone (P3, not yet fixed). |
| not known: K1's fix | 9112 | K1's case | **Failed.** `place-kept` alone (P3). `reads-go-on` held. |
| not known: P3's fix | 9107, 9108, 9109 | runs with locks | `place-kept` and `one-holder` held. |
| 1c92df8 | 9108 | `--secure --proxy 2 --faults dead-leader,pause-leader,reset-proxy-links --rounds 2` | **Failed.** `no-error`: 13 calls got `no leader`, at a load of over 70 ([E1](../bugs/bug-E1-no-leader-while-connections-are-reset.md)). |
| not known: around E1's fix | not in the logs | those faults three times, and eight rounds of *reset-proxy-links* | Three passed. One of those with the three faults went from its fourth fault straight to its closing reads, and was cancelled five minutes later. It has no verdict, and its log gives no cause. |
| not known | 5151, 77301 | `--faults restore-twice,recover-twice,import` | Passed. A first start of 77301 found a port in use. |
| not known: L12's first and present witness | 880011, 880012 | `WRITES=800 test/power-cuts three`, and `teeth` for the second | Passed, the first with 24 cuts. |
| not known: just after a0e281a | not in the log | `--faults shrink-slow-leases` | Passed, with 4,324 writes and a longest write gap of 4.7 s. Four holders were not judged. |
| 01bf3e0 | 270301 | `--faults shrink-slow-leases` | Passed, with 7,497 writes and a longest write gap of 9.1 s. Six holders were not judged. |
| not known: just after 89666c3 | not in the log | `--faults shrink-slow-leases` | Passed, with 3,613 writes and a longest write gap of 9.1 s. All twelve holders were judged. |

## After the fixes, at 281e7b2

Somebody who wrote none of the fixes ran these, with the checker of that commit. The power cuts and the simulation were built at 5c36961, which adds only a marked test and documents.
The runs of the plans were made side by side, each with its own seed, on 32 cores: the first seven beside CI, at a load of up to 50, and the rest at up to 82.
**`plan full` was not run whole.** Its run "five" was sampled, with 24 of its 97 faults, and its other three runs were not made.

| seed | run | confirmed writes | outcome |
|---|---|---|---|
| 270401 | `plan short`: direct | 64,910 | Passed. |
| 270402 | `plan short`: proxied | 70,525 | Passed. |
| 270403 | `plan short`: kept | 31,793 | Passed. In *chaos* no write was confirmed for 10 s, which is not judged. |
| 270404 | `plan short`: head | 4,412 | **Failed.** `lost-head`, once: the old leader put the head once more (R1, below). |
| 270405 | `plan more`: direct | 33,238 | Passed. All twelve holders kept their leases. |
| 270406 | `plan more`: proxied | 53,175 | Passed. |
| 270407 | `plan more`: light | 3,685 | Passed. All twelve holders kept their leases, with write gaps of up to 9.4 s. |
| 31007 | `--settle 30s --faults head-put-back-at-once` | 1,195 | **Failed.** `recovery`: no node served again (R1, below). |
| 270412 | `--churn --mounts --faults hang-disk` | 14,882 | Passed. |
| 270117 | `--proxy 2 --relay bin/relay --faults none,dead-leader,reset-proxy-links,proxy-cut-follower,bucket-cut-follower` | 53,848 | Passed. No call failed, and no watch broke. |
| 270409 | `plan fast` | 554,661 | Passed, at 2,531 writes a second. `porcupine` gave up on its four registers, of some 38,000 operations each, so it judged nothing here. |
| 270411 | `--nodes 5 --proxy 3 --faults restore,dead-leader,restart-proxy,wipe-leader,bucket-cut-follower,bucket-outage-stall-leader,slow-watchers,kill-leader,shrink-to-one-wipe,wake-follower,head-missing-restart,narrow-follower-out,bucket-cut-leader,pause-proxy,bucket-only-failover,cut-leader` | 225,822 | Passed. |
| 270413 | `--nodes 5 --proxy 3 --faults dead-follower,cut-link,herd,head-missing,rollback-follower,rot-often,rot-failover,kill-leader-bounce-follower` | 84,318 | Passed. In *kill-leader-bounce-follower* a majority crashed, and no write was confirmed for 44 s, until the old leader was back too. That is not judged. |
| 270410 | `WRITES=800 test/power-cuts proof three teeth`, and `five` beside it | 154,526 | Passed all four stages, with 49 cuts on three and five nodes. The build that does not sync was caught. |
| 55000001 and up | `go test ./test/sim -run '^TestSeeds$' -first 55000001 -seeds 50000` | | Passed, all 50,000. |

**Both runs of *head-put-back-at-once* failed.** Both failures are Cairn's, and not the machine's. Neither record shows a second history, a lost write or a wrong answer, though the second has no closing reads to show one by.

- **Seed 270404.** The old leader, which was cut off, read the winner's record while the news of the win was landing in it. Its next put of the head was sent 0.15 s after the older head was put back, and succeeded.
  It halted 0.16 s later, and had confirmed nothing by it. All nodes served again once the newest head was back. The README did not list this case, and now does.
- **Seed 31007.** Two nodes bid. One won, the older head was put back 0.11 s later, and the other's bid then landed on it. All three stayed halted when the newest head was back.
  That is the README's "Nodes can stay halted". The bid had not hung: it took 0.22 s, which is an ordinary put of these runs. The same seed had passed with R1's first fix, but a seed does not fix the timing of real processes.

A promise that an open bug of the [README](../../README.md#known-issues) breaks is **broken** here, even if every run kept it. Only the first row was seen to break in these runs. The others were assigned by reading the README's entries.

| promises | verdict |
|---|---|
| 44, 45, 46 | **Broken**, as above (R1). 44 also by V2 and K4. |
| 1, 3, 5, 7, 10, 15 | **Broken** by the forks that R1 still allows. Also 1 by L12, 3 by X9, and 5 by A1, J2 and K9. |
| 4, 18, 19, 20, 26, 27, 30 | **Broken** only after such a fork, as they were at de2a8f9. No bug is open against them otherwise. |
| 9, 28 | **Broken** by E5, and after such a fork. |
| 17 | **Broken** by L2. |
| 24, 71, 87 | **Broken**: 24 and 87 by W4, 24 and 71 by D3. No run tested them. |
| 33 | **Broken** by E3. |
| 34 | **Broken** by K1 and L5. |
| 35, 42, 80 | **Broken** by R9. Also 35 by L7, 42 by K4, and 80 by T3 and E4. |
| 39, 40, 49, 82 | **Broken**: 39 by L12 and H2, 40 by V8, 49 by V7, and 82 by H2, V7 and V8. No run tested 39 or 82. |
| 41 | **Broken** by K6. No run tested it. |
| 54, 55, 57, 61, 84 | **Broken**: 54 by X10 and U2, 55 and 84 by X6, 57 by J2 and L2, and 61 by X10. No run judged 61 or 84. |
| 64, 89 | **Broken** by J4. No run tested 89. |
| 70, 85 | **Broken**: 70 by S12, and 85 by J5. No run tested them. |
| 75, 77 | **Broken**: 75 by A1, and 77 by O11. No run tested 77. |
| 79 | **Broken** by H3. |
| 2, 6, 8, 16, 21, 22, 23, 31, 32, 36, 38, 56, 58, 63, 66 | Held. |
| 12, 13, 14 | Held at about 2,500 writes a second, with 2,000 watchers and under a minute of history. The brief's full size was not run. |
| 29, 47, 50, 51, 59, 74, 76 | Held as far as the runs go: calls through proxies, two recoveries that used no revision twice, a sound bucket found sound, keys without leases through a snapshot, proxies that were paused and restarted, a read-only node, and an import. No tool was interrupted. |
| 11, 25, 37, 43, 48, 52, 53, 60, 62, 65, 67, 68, 69, 72, 73, 78, 81, 83, 86, 88, 90 | **Not tested.** |

## After R1's third fix

Its author ran these, at a load of 100 to 180 on 32 cores. They put only promises 45 and 46 to the test, so there is no table of verdicts. Each is `--settle 30s --faults head-put-back-at-once`.

| build | seed | confirmed writes | outcome |
|---|---|---|---|
| a draft, which still put the head against a record | 31007 | 4,220 | **Failed.** `lost-head`, once: the old leader put the head once more. All nodes served again. |
| the same | 270404 | 3,685 | Passed. |
| aa5d188 | 31007 | 4,312 | Passed. |
| aa5d188 | 270404 | 4,147 | Passed. |

A seed does not fix the timing of real processes, so these passes do not show that a second bid landed. **Both promises stay broken** by [what is left of R1](../bugs/bug-R1-a-head-that-is-put-back.md#the-third-fix), and the fault can fail again.
