# The later checks of 2027-01-06

These follow [the checks of the same day](run-2027-01-06-checks.md), and are recorded in the same way. Somebody who wrote none of the fixes ran them. Every run is here, and none was repeated to make it pass.
Fixes landed meanwhile, so each row names its commit, and **only the runs [after the last fix](#after-the-last-fix) are of a commit later than 1ddef1d**. Up to ten runs shared 16 or 20 of the machine's 32 cores, and other work used those too. "Load" is the whole machine's.

**Still later checks, with the verdicts that now count, are on [a page of their own](run-2027-01-06-last-checks.md).**

No run lost a confirmed write or gave a wrong answer. Up to 1ddef1d, six broke `renewed`, `no-error` or `lost-head`, and the scripts found two bugs.
All 28 runs after that passed, but the bugs behind those six are still open. [The verdicts](#verdicts) count every open bug.

## `plan full`

Each of its four runs had exactly the plan's flags and every fault that those allow. But **each was made in pieces** that ran side by side: its faults were shuffled and halved, with *head-put-back-at-once* last.
Two pieces were ended by SIGINT because the disk was short. Their records were checked by `promises check`, without the closing `verify`. A third piece then had the faults that were left, the one
that was under way, and those whose checks come only at a run's end, such as *restore*.

| commit | seed | run | faults | load | confirmed writes | outcome |
|---|---|---|---|---|---|---|
| 785a99f | 270801 | direct | 44 | 3 to 623 | 273,278 | Passed. |
| 785a99f | 270802 | direct | 43 | 3 to 623 | 257,318 | Passed. |
| 785a99f | 270803 | proxied, ended early | 26 of 52 | 3 to 623 | 305,570 | **Failed.** `renewed`, 3,162 times. |
| 785a99f | 270809 | proxied, the rest of that | 29 | 180 to 577 | 324,584 | Passed. |
| 785a99f | 270804 | proxied | 52 | 3 to 623 | 598,683 | Passed. |
| 785a99f | 270805 | five, ended early | 22 of 52 | 3 to 623 | 385,293 | Passed. |
| 785a99f | 270810 | five, the rest of that | 31 | 163 to 577 | 520,759 | **Failed.** `renewed`, 26 times (F32). |
| 785a99f | 270806 | five | 52 | 3 to 623 | 874,570 | **Failed.** `renewed`, 8,125 times, and `no-error`, 16 times. |
| 785a99f | 270807 | churn | 44 | 3 to 623 | 214,092 | Passed. |
| 785a99f | 270808 | churn | 43 | 3 to 623 | 265,499 | Passed. |

## The other runs of the checker, and the power cuts

A row that gives only flags is `promises run` with those.

| commit | seed | run | load | confirmed writes | outcome |
|---|---|---|---|---|---|
| 785a99f | 270811 | `plan short`: direct | 358 to 492 | 65,147 | Passed. |
| 785a99f | 270811 | `plan short`: proxied | 403 to 453 | 56,773 | Passed. |
| 785a99f | 270811 | `plan short`: kept | 296 to 370 | 29,255 | Passed. |
| 785a99f | 270811 | `plan short`: head | 264 to 265 | 4,230 | Passed. |
| 785a99f | 270812 | `plan more`: direct | 296 to 453 | 32,246 | Passed. |
| 785a99f | 270812 | `plan more`: proxied | 245 to 318 | 46,723 | Passed. |
| 785a99f | 270812 | `plan more`: light | 172 to 183 | 3,786 | Passed. |
| 785a99f | 270813 | `plan disasters`: direct | 301 to 453 | 43,089 | Passed. |
| 785a99f | 270813 | `plan disasters`: learners | 141 to 318 | 99,731 | Passed. |
| 785a99f | 270820 | `plan fast` | 148 to 193 | 403,664 | Passed, at 1,811 writes a second. `porcupine` gave up on all four registers, and judged nothing. |
| 785a99f | 270612 | [the run that failed](run-2027-01-06-checks.md#the-promise-checker) before F32 was narrowed, with the same flags | 358 to 499 | 193,748 | Passed, `renewed` too. |
| 785a99f | 270814 | `WRITES=800 test/power-cuts` | 171 to 341 | 162,397 | Passed all four stages, with 43 cuts on three and five nodes. The build that does not sync was caught. |
| 785a99f | 270815 | `--quiet 3s --proxy 2 --relay bin/relay --faults impatient-writes,stream-lists,dead-leader,reset-proxy-links,bucket-cut-follower,wake-leader,quick-deaths` | 171 to 341 | 106,954 | Passed. |
| 785a99f | 270816 | `--quiet 3s --churn --mounts --faults hang-disk` | 171 to 260 | 14,040 | Passed. |
| 785a99f | 270817 | `--proxy 2 --faults shrink-slow-leases` | 210 to 328 | 27,435 | **Failed.** `renewed`, 1,051 times. |
| 785a99f | 270818 | `--nodes 5 --proxy 3 --faults failover-storm --rounds 8` | 149 to 300 | 115,502 | Passed. |
| 785a99f | 270819 | `--proxy 2 --faults failover-storm --rounds 8` | 152 to 300 | 75,513 | Passed. |
| 785a99f | 270821 | `--nodes 5 --proxy 3 --faults failover-storm --rounds 6`, held to three cores | 137 to 193 | 86,535 | **Failed.** `no-error`, 17 times. |
| ae5aead | 270822 | `plan short`: direct | 132 to 193 | 66,125 | Passed. |
| ae5aead | 270822 | `plan short`: proxied | 146 to 246 | 66,520 | Passed. |
| ae5aead | 270822 | `plan short`: kept | 122 to 173 | 28,067 | Passed. |
| ae5aead | 270822 | `plan short`: head | 151 to 166 | 4,206 | Passed. |
| ae5aead | 270823 | `plan more`: direct | 132 to 193 | 30,868 | Passed. |
| ae5aead | 270823 | `plan more`: proxied | 180 to 246 | 48,398 | Passed. |
| ae5aead | 270823 | `plan more`: light | 122 to 153 | 3,641 | Passed. |
| ae5aead | 270824 | `plan disasters`: direct | 132 to 193 | 43,110 | Passed. |
| ae5aead | 270824 | `plan disasters`: learners | 122 to 246 | 101,925 | Passed. |
| ae5aead | 270825 | `--nodes 5 --proxy 3 --faults shrink-strand-leader,shrink-kill-leader,shrink-pause-leader,bucket-long-outage,bucket-outage-reset-leader,head-missing-restart,head-rolled-back,kill-all-wipe-leader` | 132 to 236 | 168,930 | Passed, `renewed` too. |
| 1ddef1d | 270826 | `plan short`, its runs side by side: direct | 122 to 370 | 64,612 | Passed. |
| 1ddef1d | 270826 | the same: proxied | 122 to 271 | 66,776 | Passed. |
| 1ddef1d | 270826 | the same: kept | 122 to 271 | 29,067 | Passed. |
| 1ddef1d | 270826 | the same: head | 122 to 123 | 4,202 | **Failed.** `lost-head`, once (R1). |

## What broke

**`renewed` broke in *shrink-slow-leases*, in all three runs that had that fault and proxies** (270803, 270806 and 270817). No earlier run had both. Leases of 10 s were answered with 3 to 9 s while each put took 2 s.
Every TTL was true, and no lease ended early. These are [T2's early answers](../bugs/bug-T2-two-puts-outlast-a-renewal.md), which guarantees.md allows while commits keep taking over 2 s, but the rule demands the full TTL
in every fault. The rule was left as it is, and that fault was not run through proxies at a later commit.

**`renewed` also broke after single stalls, which is [F32](../bugs/bug-F32-a-short-ttl-after-one-stall.md).** On five nodes, 50 answers had 6 to 9 s as a leader gave up its lost quorum, in *shrink-strand-leader*,
*shrink-kill-leader* and *shrink-pause-leader*. The one run of those faults after F32 was narrowed again, 270825, had none. Another 71 answers had 5 s, in the *failover-storm* of 270806.

**`no-error` broke in *failover-storm*, on nodes that were short of CPU.** Calls through proxies passed their deadline of 10 s, and others took up to 19 s. The fault pauses each leader about half a second after it has won.
In the logs of 270806 a winner served only after 0.56 to 0.9 s, the wait behind [C3](../bugs/bug-C3-a-failover-takes-longer-than-promised.md). So most never served, and the rest too briefly for the calls that had queued.
Seeds 270818, 270819 and 270821 were run to find the cause: it showed in one of six rounds on three cores, and in none of 16 on more. It was not run through proxies at a later commit.

**`lost-head` broke at 1ddef1d, as in [R1](../bugs/bug-R1-a-head-that-is-put-back.md).** The leader that was cut off put the head once, on top of the older one. No other rule broke.

## Promises that the checker leaves out

These were tried at 785a99f by scripts that are not in the repository, on real processes and through gRPC's bare stubs, JSON and the command line. The load was 150 to 450. Each ran once, unless its row says otherwise.

| promise | what was done | outcome |
|---|---|---|
| 43 | Nodes were started on stores that ignore conditions or race them, on another cluster's disk, on an empty prefix with a used disk, and on a head of no known format. Every file was compared. | **Broken:** a `--read-only` node took another cluster's disk, three times of three ([F72](../bugs/bug-F72-a-read-only-node-took-anothers-disk.md)). That case passed at ae5aead. The rest held. |
| 68 | A stranger's certificate at the peer port, and a node and a proxy that were told to listen on all addresses without TLS. | Held. The stranger did not speak the peers' protocol, so the check of its key was not reached. |
| 70 | 30 bad JSON requests to a node and a proxy, and 600 connections of garbage to all ports. | Held. Shares of limits and sign-ins were not tried. |
| 71 | Nodes of 512 MiB were filled to their quota with 216,000 keys. Then came updates, lists, 300 watchers that did not read, a wiped leader, and a follower that was paused for 35 s. | Held: at most 417 MiB of anonymous memory. |
| 73 | 4,800 writers, at the nodes and a proxy, most of whose writes compared 20,000 keys. After 45 s the leader was killed, paused or stopped six times. It was run again with `GOMAXPROCS=1` for the nodes. | Held: no takeover in the 45 s, none of 19,840 refused writes applied, and each of 246,042 confirmed ones once. Before any fault, 108 calls got no answer in 40 s. |
| 83 | `/serving` was polled through 12 failovers, an outage of the bucket, and the leader's death in it. | Held. Alerts, and a node that is left behind, were not tried. |
| 86 | A key lease was filled to its bound through a failover. Five kinds of transaction tried to pass a bound, and the lease was revoked under a watcher. | Held. The bound of 47 MiB was not tried. |
| 89 | Certificates, keys, CAs and revocation lists were replaced at a node and a proxy. Twelve tokens of 10 s were used for 100 s, through ten restarts of leaders. | **Broken:** new files were never loaded after a failed try, or if their size and time were the same ([F71](../bugs/bug-F71-a-certificate-that-was-never-loaded.md)), in every run. That passed at ae5aead. The tokens held. |
| 90 | `go run ./cmd/cairn dev`, with another port, in a fresh clone. | Held. The second command was not run. |

## After the last fix

Somebody who wrote none of the fixes ran these, on fresh seeds. Those of 5f08a42 began together, on 20 cores. One more fix landed while they ran: 18b40f2, to [F102](../bugs/bug-F102-renewals-that-go-alone.md).
**Only the rows of 18b40f2 came after that one, and no row came after a still later, small fix to [F30](../bugs/bug-F30-no-key-changes.md),** which "the last fix" on this page leaves out. Those from seed 270951 on were run by a second such person, side by side on 16 cores.

| commit | seed | run | load | confirmed writes | outcome |
|---|---|---|---|---|---|
| 5f08a42 | 270901 | `plan short`, its runs side by side: direct | 38 to 374 | 56,245 | Passed. |
| 5f08a42 | 270901 | the same: proxied | 38 to 348 | 54,044 | Passed. |
| 5f08a42 | 270901 | the same: kept | 38 to 315 | 24,065 | Passed. |
| 5f08a42 | 270901 | the same: head | 38 to 199 | 3,680 | Passed. |
| 5f08a42 | 270902 | `plan more`: direct | 38 to 374 | 26,771 | Passed. |
| 5f08a42 | 270902 | `plan more`: proxied | 80 to 255 | 47,846 | Passed. |
| 5f08a42 | 270902 | `plan more`: light | 41 to 77 | 3,619 | Passed. |
| 5f08a42 | 270903 | `plan disasters`: direct | 38 to 374 | 44,296 | Passed. |
| 5f08a42 | 270903 | `plan disasters`: learners | 39 to 191 | 98,151 | Passed. |
| 5f08a42 | 270904 | `plan fast` | 38 to 374 | 239,756 | Passed, at 1,020 writes a second. `porcupine` gave up on all four registers, and judged nothing. |
| 5f08a42 | 270905 | `WRITES=800 test/power-cuts` | 38 to 374 | 171,937 | Passed all four stages, with 39 cuts on three and five nodes. The build that does not sync was caught. |
| 5f08a42 | 270906 | `--secure --proxy 2 --faults shrink-strand-leader,shrink-pause-leader,bucket-outage,bucket-outage-stall-leader,quick-deaths,wake-leader,head-rolled-back,rolling-restart` | 38 to 374 | 116,428 | Passed, `renewed` too. 1,837 calls failed in faults in which `no-error` does not judge them, 1,788 of them while the head was rolled back. |
| 5f08a42 | 270907 | `wholeapi -for 90s` | 38 to 357 |  | Passed: 12,536 revisions, 15 faults, 5 imports and 8 restores. |
| 18b40f2 | 270908 | `plan short`, its runs side by side: direct | 22 to 154 | 65,277 | Passed. |
| 18b40f2 | 270908 | the same: proxied | 74 to 154 | 69,110 | Passed. |
| 18b40f2 | 270908 | the same: kept | 86 to 154 | 22,161 | Passed. |
| 18b40f2 | 270908 | the same: head | 86 to 139 | 4,243 | Passed. |
| 18b40f2 | 270909 | `--secure --proxy 2 --quiet 3s --faults wipe-slow-gets,wipe-leader,pause-leader` | 120 to 154 | 40,154 | Passed. A first start also named *leave-follower*, which these flags do not allow, and ended at once. |
| 18b40f2 | 270910 | `wholeapi -for 90s` | 38 to 154 |  | Passed: 21,845 revisions, 16 faults, 7 imports and 8 restores. |
| 18b40f2 | 270951 | `plan short`, its runs side by side: direct | 32 to 154 | 62,516 | Passed. |
| 18b40f2 | 270951 | the same: proxied | 39 to 154 | 60,706 | Passed. |
| 18b40f2 | 270951 | the same: kept | 39 to 154 | 26,672 | Passed. |
| 18b40f2 | 270951 | the same: head | 39 to 86 | 4,060 | Passed. |
| 18b40f2 | 270952 | `plan more`, its runs side by side: direct | 32 to 154 | 30,201 | Passed. The load was not sampled in its last minute. |
| 18b40f2 | 270952 | the same: proxied | 39 to 154 | 42,610 | Passed. |
| 18b40f2 | 270952 | the same: light | 39 to 154 | 3,664 | Passed. |
| 18b40f2 | 270953 | `--secure --proxy 2 --faults wipe-slow-gets,narrow-follower,pause-follower,wipe-minority,quick-deaths` | 45 to 154 | 77,404 | Passed. A first start also named *leave-follower*, and ended at once for the same reason. |
| 18b40f2 | 270954 | `--secure --faults leave-follower` | 60 to 106 | 9,916 | Passed. |

These passes do not show that the earlier failures are mended. *shrink-slow-leases* and *failover-storm* ran only without proxies, where `renewed` and `no-error` judge nothing, and R1 shows only now and then.
`plan full`, `--relay`, *hang-disk*, the upgrades and the scripts above were not repeated. `plan disasters`, `plan fast` and the power cuts were not run at 18b40f2, and no run had the thousands of streams of renewals behind F102.

## The simulation

Fresh seeds, run by authors of the fixes. None was run after the late fix to F30.

| commit | seeds | outcome |
|---|---|---|
| just before 904d182 | 10,000 from 71,000,000 | **Seed 71003267 failed:** a released head did not tell of a lapse ([F60](../bugs/bug-F60-an-undone-recovery-of-voters.md)). That was fixed. |
| 990e1a0 | 100,000 from 72,000,000 | **Two failed,** and neither lost a write or answered wrongly. 72070658 is [F103](../bugs/bug-F103-a-winner-that-went-on-bidding.md), which was fixed. 72072876 is [F104](../bugs/bug-F104-a-deaf-follower-wins-the-race.md), which is open. |
| 5f08a42 | 50,000 from 73,000,000 | Passed. |

## Verdicts

These take the place of [the earlier verdicts](run-2027-01-06-checks.md#verdicts). A promise that an open bug of the [README](../../README.md#known-issues) breaks at 18b40f2 is **broken** here, even if every run kept it.
Only the first three rows were seen to break on this page, and the other bugs were assigned by reading. F14 and F104 fit no numbered promise. "Held" speaks only of the runs after the last fix, unless its row says otherwise.

| promises | verdict |
|---|---|
| 45 | **Broken** by R1, in one of ten runs of *head-put-back-at-once* on this page, the one at 1ddef1d. |
| 55 | **Broken** by C3, in *failover-storm* on nodes that are short of CPU, and by X6. |
| 58 | **Broken** as the checker reads it, by F32, and by F97 in *shrink-slow-leases*. Each renewal was answered once, and in order. |
| 1, 15, 16 | **Broken** by J14. |
| 5, 6, 25, 57, 74, 75, 76 | **Broken**: 5, 75 and 76 by A1, 5 by F98 and J16, and 5 and 57 by F83, F93 and F94. For python3-etcd3gw, F91 breaks all but 57. |
| 17, 39, 85 | **Broken**: 17 by F83 and F94, 39 by F98 and J16, and 85 by F91. |
| 30, 33, 80 | **Broken**: 30 and 80 by F102, which only a test of its package shows, 33 by E3, and 80 by T3 and E4. |
| 34, 35, 42 | **Broken**: 34 by K1, L5, F96 and F101, 35 by R12, and 42 by R12, K4, F33 and F101. |
| 41, 44, 46, 84 | **Broken**: 41 by K6, 44 by R1, V2 and K4, 46 by R1, and 84 by C3 and X6. |
| 54, 61 | **Broken** by X10. So is 54 by whatever breaks a promise of the brief. |
| 2, 3, 4, 7, 8, 9, 10, 18, 19, 20, 21, 22, 23, 26, 27, 28, 31, 32, 36, 37, 38, 40, 48, 56, 63, 64, 65, 66 | Held. |
| 12, 13, 14 | Held at about 1,000 writes a second, with 2,000 watchers and little history. That is far below the brief's size. They [held at full size](run-2027-01-06-full-size.md) later. |
| 29, 53, 60, 67, 88 | Held as far as the runs go: calls through proxies, a rolling restart but no upgrade, lists at the nodes, observers, other users' ids, and the proxy's member list. |
| 47, 49, 50, 51, 52, 69, 72, 77, 78, 79, 81 | Held as far as the runs go, with the limits that the earlier verdicts name. No disk hung. |
| 59, 62 | Held at 785a99f. No proxy was killed after the last fix, and package `client` was not run by itself. |
| 43, 89 | **Broken** at 785a99f, by F72 and F71, which are mended. Both cases held at ae5aead. |
| 68, 70, 71, 73, 83, 86, 90 | Held at 785a99f, as far as [the scripts](#promises-that-the-checker-leaves-out) go. |
| 11, 24, 82, 87 | **Not tested.** The disk had no room for the brief's size. The bugs that broke the other three are no longer open. |
