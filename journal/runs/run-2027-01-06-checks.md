# The checks of 2027-01-06

These follow [the earlier checks of the last round](run-2027-01-05-last-round-checks.md), and are recorded in the same way. Somebody who wrote none of the fixes ran them. Every run is here, and none was repeated to make it pass.
Fixes landed meanwhile, so each row names its commit, and **only the runs [after the last fix](#after-the-last-fix) are of a110f88, which has them all**.
Before that, up to six runs shared 9 of the machine's 32 cores; `plan fast` had no other of these runs beside it. "Load" is the whole machine's.

**Later checks, with all of `plan full`, are on [a page of their own](run-2027-01-06-later-checks.md).**

**Runs of `plan full` were begun at 5f183ba on 2027-01-05,** with seeds 270501 to 270504, on an overloaded machine. Their records were lost, so they count for nothing.

## The promise checker

34 runs made 3.2 million confirmed writes. A row that gives only flags is `promises run --quiet 3s` with those. **`plan full` was not run whole.** Its four runs were made in pieces, each with all the faults that
the other plans lack. Every fault but *none* was run at least once, but those of the other plans not in each of the four ways.

| commit | seed | run | load | confirmed writes | outcome |
|---|---|---|---|---|---|
| 710dbe3 | 270601 | `plan short`: direct | 75 to 234 | 65,300 | Passed. |
| 710dbe3 | 270601 | `plan short`: proxied | 75 to 234 | 71,037 | Passed. |
| 710dbe3 | 270601 | `plan short`: kept | 75 to 234 | 32,822 | Passed. |
| 710dbe3 | 270601 | `plan short`: head | 75 to 234 | 4,027 | **Failed.** `lost-head`, once (R1). |
| 710dbe3 | 270602 | `plan more`: direct | 75 to 234 | 33,014 | Passed. |
| 710dbe3 | 270602 | `plan more`: proxied | 75 to 234 | 53,632 | Passed. |
| 710dbe3 | 270602 | `plan more`: light | 75 to 234 | 3,654 | Passed. |
| 710dbe3 | 270603 | `plan disasters`: direct | 65 to 234 | 41,400 | Passed. |
| 710dbe3 | 270603 | `plan disasters`: learners | 65 to 234 | 101,703 | Passed. |
| 710dbe3 | 270605 | `plan fast` | 55 to 109 | 435,995 | Passed, at 2,039 writes a second. `porcupine` gave up on all four registers, and judged nothing. |
| 710dbe3 | 270610 | `--faults bounce-leader,rot-bucket-outage,bucket-lost-replies,shrink-strand-leader,head-rolled-back-restart,head-missing,bucket-cut-leader,cut-link,bucket-outage-kill-leader,kill-minority,rot-once,bucket-outage,bucket-errors` | 76 to 142 | 78,869 | Passed. |
| 710dbe3 | 270611 | `--secure --proxy 2 --faults bucket-outage,unplug-follower,bucket-errors,late-copies-new-leader,kill-leader-bounce-follower,restart-proxy,wipe-minority,reset-proxy-leader,shrink-kill-leader,unplug-leader,strand-leader,dead-follower,stop-all-wipe` | 76 to 167 | 144,270 | Passed. |
| 710dbe3 | 270612 | `--nodes 5 --proxy 3 --faults cut-leader-in,proxy-cut-follower,shrink-to-one-wipe,wake-leader,verify,kill-proxy,strand-all,proxy-cut-requests,rollback-follower,quick-deaths,kill-all-wipe-leader,wake-follower,head-missing-restart` | 76 to 167 | 192,096 | **Failed.** `renewed`, 180 times (F32). |
| 61586d1 | 270613 | `--churn --faults bucket-late-puts,stale-successor,bucket-slow-pause,narrow-follower-out,kill-all-one-late,bucket-slow,stop-all-slow-wipe,bucket-long-outage,bucket-outage-reset-leader,shrink-pause-leader,bucket-slow-gets,bounce-leader,rot-bucket-outage` | 84 to 167 | 68,852 | Passed. |
| 61586d1 | 270628 | `--proxy 2 --relay bin/relay --faults impatient-writes,stream-lists,dead-leader,reset-proxy-links,bucket-cut-follower,wake-leader,quick-deaths` | 84 to 125 | 107,661 | Passed. |
| 61586d1 | 270629 | `--churn --mounts --faults hang-disk` | 95 to 107 | 14,609 | Passed. |
| dd9e002 | 270614 | `--faults kill-leader-bounce-follower,wipe-minority,shrink-kill-leader,strand-leader,stop-all-wipe,pause-follower,cut-leader-out,head-rolled-back,rolling-restart,cut-leader-in,shrink-to-one-wipe,verify,strand-all` | 84 to 168 | 57,477 | Passed. |
| dd9e002 | 270615 | `--secure --proxy 2 --faults pause-proxy,pause-follower,proxy-cut-leader,cut-leader-out,restart-proxy-dead-leader,head-rolled-back,proxy-cut-answers,rolling-restart,wake-follower,cut-leader-in,quick-deaths,shrink-to-one-wipe,proxy-cut-requests` | 86 to 187 | 142,824 | Passed. |
| dd9e002 | 270616 | `--nodes 5 --proxy 3 --faults proxy-cut-answers,narrow-follower-failover,restart-proxy-dead-leader,kill-follower,proxy-cut-leader,bucket-outage-kill-follower,pause-proxy,stop-all,dead-follower,bucket-late-puts,unplug-leader,stale-successor,reset-proxy-leader` | 88 to 187 | 202,105 | Passed. |
| dd9e002 | 270608 | `--settle 30s --faults head-put-back-at-once` | 164 to 168 | 4,144 | **Failed.** `lost-head`, once (R1). |
| 3e6a32d | 270617 | `--churn --faults bucket-lost-replies,shrink-strand-leader,head-rolled-back-restart,head-missing,bucket-cut-leader,cut-link,bucket-outage-kill-leader,kill-minority,rot-once,bucket-outage,bucket-errors,kill-leader-bounce-follower,wipe-minority` | 106 to 187 | 73,008 | Passed. |
| 3e6a32d | 270618 | `--faults rollback-follower,kill-all-wipe-leader,head-missing-restart,narrow-follower-failover,kill-follower,bucket-outage-kill-follower,stop-all,bucket-late-puts,stale-successor,bucket-slow-pause,narrow-follower-out,kill-all-one-late,bucket-slow` | 106 to 155 | 75,629 | Passed. |
| 3e6a32d | 270619 | `--secure --proxy 2 --faults verify,kill-proxy,strand-all,wake-leader,rollback-follower,proxy-cut-follower,kill-all-wipe-leader,head-missing-restart,narrow-follower-failover,kill-follower,bucket-outage-kill-follower,stop-all,bucket-late-puts` | 106 to 180 | 122,445 | Passed. |
| 3e6a32d | 270620 | `--nodes 5 --proxy 3 --faults bucket-slow-pause,restart-proxy,narrow-follower-out,late-copies-new-leader,kill-all-one-late,unplug-follower,bucket-slow,stop-all-slow-wipe,bucket-long-outage,bucket-outage-reset-leader,shrink-pause-leader,bucket-slow-gets,bounce-leader` | 101 to 180 | 231,001 | **Failed.** `renewed`, 2,755 times (F32). |
| 3e6a32d | 270621 | `--churn --faults shrink-kill-leader,strand-leader,stop-all-wipe,pause-follower,cut-leader-out,head-rolled-back,rolling-restart,cut-leader-in,shrink-to-one-wipe,verify,strand-all,rollback-follower,kill-all-wipe-leader` | 146 to 180 | 53,929 | Passed. |
| 84384b1 | 270622 | `--faults stop-all-slow-wipe,bucket-long-outage,bucket-outage-reset-leader,shrink-pause-leader,bucket-slow-gets` | 146 to 180 | 35,854 | Passed. |
| 84384b1 | 270623 | `--secure --proxy 2 --faults stale-successor,bucket-slow-pause,narrow-follower-out,kill-all-one-late,bucket-slow,stop-all-slow-wipe,bucket-long-outage,bucket-outage-reset-leader,shrink-pause-leader,bucket-slow-gets,bounce-leader,rot-bucket-outage,bucket-lost-replies` | 85 to 161 | 161,489 | **Failed.** `renewed`, 500 times (F32). |
| 84384b1 | 270624 | `--nodes 5 --proxy 3 --faults rot-bucket-outage,bucket-lost-replies,shrink-strand-leader,head-rolled-back-restart,head-missing,bucket-cut-leader,cut-link,bucket-outage-kill-leader,kill-minority,rot-once,bucket-outage,bucket-errors,kill-leader-bounce-follower` | 85 to 181 | 220,992 | Passed. |
| 84384b1 | 270625 | `--churn --faults head-missing-restart,narrow-follower-failover,kill-follower,bucket-outage-kill-follower,stop-all` | 143 to 161 | 19,627 | Passed. |
| 5696f9e | 270630 | `--churn --faults narrow-follower,rot-often,rot-failover,wipe-slow-gets,wipe-and-narrow,restore,bucket-outage-stall-leader,pause-leader,reset-peers,rot-restart-all,bucket-slow-failover,herd` | 85 to 133 | 64,489 | Passed. |
| 5696f9e | 270632 | `--secure --proxy 2 --churn --faults reset-proxy-links,reset-callers,narrow-follower,dead-leader,bucket-cut-follower` | 85 to 106 | 61,652 | Passed. |
| d587957 | 270626 | `--secure --proxy 2 --faults shrink-strand-leader,head-rolled-back-restart,head-missing,bucket-cut-leader,cut-link,bucket-outage-kill-leader,kill-minority,rot-once` | 106 to 314 | 83,815 | Passed. |
| d587957 | 270627 | `--nodes 5 --proxy 3 --faults wipe-minority,shrink-kill-leader,strand-leader,stop-all-wipe,pause-follower,cut-leader-out,head-rolled-back,rolling-restart` | 106 to 349 | 134,700 | Passed. |
| d587957 | 270633 | `--settle 30s --faults head-put-back-at-once` | 106 to 110 | 4,119 | Passed. |

**`lost-head`** is the README's "A leader that was cut off can put the head once more" ([R1](../bugs/bug-R1-a-head-that-is-put-back.md)). With seed 270601 the old leader tried a put again 0.09 s before the winner's record had landed.
With 270608 it sent one 0.08 s after. Both puts landed on the older head, and the node halted within 0.4 s. No other rule broke, and all nodes served again once the newest head was back.

**`renewed` was new: one stall can shorten the TTL in a renewal's answer** ([F32](../bugs/bug-F32-a-short-ttl-after-one-stall.md)). Every TTL was true, and no lease ended early. But guarantees.md allowed a short one only while commits
keep being slow. Only runs through proxies have this rule. The causes are from reading [the code](../../internal/server/etcdapi/keepalive.go).

- Leases of 10 s were answered with 6 to 9 s when a leader gave up its lost quorum, and when the head came back. A late renewal is made again, and if that has not committed 4.2 s after the first began, the first is answered, less its lateness.
  At 3e6a32d a script with 200 holders showed this in one of two runs that killed the leader while the bucket paused for 4.3 s. It did not in two that killed both followers, or in two without a fault.
- They were answered with 1 to 9 s as *bucket-long-outage* and *bucket-outage-reset-leader* ended, in both runs that had those faults and this rule. A node judges whether commits are slow by the last one alone, so a stall of any length counts.

## Other runs

[wholeapi](../../test/faults/cmd/wholeapi) was written for what no rule of the checker tests. It checks nested transactions, sorts, filters and compares over ranges and leases against a model, by gRPC and as JSON. It also checks elections, changes of
password, two users with one request id, snapshots, restores of a past moment, and that no secret is logged. Meanwhile nodes are killed, wiped, paused, cut off and stopped, and leadership is moved.

| commit | seed | run | load | outcome |
|---|---|---|---|---|
| 61586d1 | 270606 | `WRITES=800 test/power-cuts` | 84 to 167 | Passed all four stages, with 48 cuts and 235,982 confirmed writes on three and five nodes. The build that does not sync was caught. |
| 710dbe3 | 270604 | a draft of `wholeapi -for 70s` | 65 to 110 | Passed: 16,818 revisions, 13 faults, 5 imports and 8 restores. A first start, outside the repository, ended before it had a cluster. |
| dd9e002 | 270607 | `wholeapi -for 150s`, with small snapshots, *rot-snapshot* and *full-disk* | 84 to 145 | Passed: 43,074 revisions, 6 damaged objects of snapshots, 7 imports and 8 restores. |
| 3e6a32d, made to ignore leases in compares | 270609 | `wholeapi -for 6s -faults pause` | 106 to 146 | Caught, as it should be. A first start ended at once, since `wholeapi` had been built for the head's previous format. |
| 84384b1 | 270631 | `wholeapi -for 90s` | 87 to 161 | Passed: 21,476 revisions, 17 faults, 6 imports and 8 restores. |
| 3e6a32d | | `go test ./test/faults -run 'Upgrade\|Build' -upgrades` | 149 to 187 | Passed, all six. The older build was 587aa34, which had just changed a format, so this shows little. |

## After the last fix

The check was repeated at a110f88 by somebody who wrote none of the fixes. Each seed's runs went on beside the others', on 24 of the 32 cores. Of the 13 runs, 12 passed and one failed. All finished, and none was repeated.

| commit | seed | run | load | confirmed writes | outcome |
|---|---|---|---|---|---|
| a110f88 | 270701 | `plan short`: direct | 21 to 125 | 63,768 | Passed. |
| a110f88 | 270701 | `plan short`: proxied | 58 to 101 | 70,190 | Passed. |
| a110f88 | 270701 | `plan short`: kept | 34 to 58 | 29,081 | Passed. |
| a110f88 | 270701 | `plan short`: head | 33 to 34 | 4,278 | **Failed.** `lost-head`, once (R1). |
| a110f88 | 270702 | `plan more`: direct | 21 to 125 | 31,730 | Passed. |
| a110f88 | 270702 | `plan more`: proxied | 58 to 90 | 46,398 | Passed. |
| a110f88 | 270702 | `plan more`: light | 37 to 56 | 3,676 | Passed. |
| a110f88 | 270703 | `plan disasters`: direct | 21 to 125 | 43,463 | Passed. |
| a110f88 | 270703 | `plan disasters`: learners | 28 to 90 | 100,858 | Passed. |
| a110f88 | 270704 | `plan fast` | 21 to 125 | 461,740 | Passed, at 2,062 writes a second. `porcupine` gave up on all four registers, and judged nothing. |
| a110f88 | 270705 | `WRITES=800 test/power-cuts` | 21 to 125 | 168,266 | Passed all four stages, with 45 cuts on three and five nodes. The build that does not sync was caught. |
| a110f88 | 270706 | `--secure --proxy 2 --faults bucket-long-outage,head-missing-restart,head-rolled-back-restart,cut-leader-in,shrink-to-one-wipe` | 21 to 125 | 58,139 | Passed, `renewed` too. |
| a110f88 | 270707 | `wholeapi -for 90s` | 21 to 125 |  | Passed: 24,156 revisions, 17 faults, 7 imports and 8 restores. |

**`lost-head` is R1 again.** The leader that was cut off sent a put 0.12 s after the older head was back, and 0.07 s after the winner's record had landed. The put landed, and the node halted 0.2 s later.
No other rule broke, and all nodes served again once the newest head was back.

`plan full`, the upgrades, and the runs with `--relay` or `--mounts` were not repeated. So a verdict that needs their faults, such as 53, 62, a proxy's death in 59 or a disk that hangs in 79, rests on earlier commits.

## The simulation

Fresh seeds, run by an author of the fixes. CI runs the first 10,000, and every planted mistake.

| commit | seeds | outcome |
|---|---|---|
| 3e6a32d | 50,000 from 68,000,000 | Passed. |
| a1ab46d | 100,000 from 69,000,000 | **Seed 69060448 failed:** [M10](../bugs/bug-M10-a-full-disk-and-an-emptied-one.md). More had been begun, and were stopped. |
| a110f88 | 200,000 from 70,000,000 | Passed. |

## Verdicts

A promise that an open bug of the [README](../../README.md#known-issues) breaks at a110f88 is **broken** here, even if every run kept it. Only the first two rows were seen to break, and the next seven were assigned by reading.
F14, which strands etcd's own client, fits no numbered promise.
"Held" speaks only of these runs. Other testers broke several such promises at 710dbe3 with reproductions of their own: [the journal](../bugs/README.md#bugs) has those bugs.

| promises | verdict |
|---|---|
| 45 | **Broken** in three of four runs of *head-put-back-at-once* (R1), one of them after the last fix. F55 and F60 break it too. |
| 58 | **Broken** as the checker and guarantees.md read it, by F32. Each renewal was answered once, and in order. F32 has since been narrowed, and is still open. `renewed` held in the three runs that judged it after the last fix. |
| 1, 15 | **Broken**: both by J14, and 1 by F55 and F60. Held in every run. |
| 5, 57, 74, 75 | **Broken**: 5 and 75 by A1, 5 and 57 by J2, 5 and 74 by F23, and 5 by K9. Held in every run. |
| 27, 67 | **Broken**: 27 by F22, and 67 by F51. Held in every run. |
| 33, 34, 42, 80 | **Broken**: 33 by E3, 34 by K1 and L5, 42 by K4 and F33, and 80 by T3 and E4. Held in every run. |
| 36, 39, 44, 46 | **Broken**: 36 by F56, 39 by H2, 44 by R1, V2, K4 and F56, and 46 by R1. Held in every run. |
| 54, 55 | **Broken** by X10 and X6. Held in every run. |
| 24, 41, 61, 82, 84, 87 | **Broken**: 24 and 87 by W4, 41 by K6 and F30, 61 by X10, 82 by H2, and 84 by C3 and X6. No run judged them. |
| 2, 3, 4, 6, 7, 8, 9, 10, 16, 18, 19, 20, 21, 22, 23, 25, 26, 28, 30, 31, 32, 35, 37, 38, 40, 48, 56, 59, 60, 62, 63, 64, 65, 66 | Held. |
| 12, 13, 14 | Held at about 2,000 writes a second, with 2,000 watchers and under a minute of history. Of the three, only the storm was [run at the brief's full size](run-2027-01-06-what-the-fixes-cost.md#the-storm), at 24aec65, and held three times. |
| 17, 29, 53, 85, 88 | Held as far as the runs go: the calls that the two checkers make, calls through proxies, an upgrade from a build that was a few commits older, transactions as JSON, and the proxy's member list. |
| 47, 49, 50, 51, 52, 76, 77, 78 | Held as far as the runs go: recoveries that used no revision twice and deleted nothing, snapshots under load, restores of uncompacted moments by right clocks, and imports and restores that were killed and run again. No recovery was interrupted. |
| 69, 72, 79, 81 | Held as far as the runs go: no secret in a log or a metric, a full store but not its alarm, full disks and a follower's that hangs, and two learners. |
| 11, 43, 68, 70, 71, 73, 83, 86, 89, 90 | **Not tested.** |
