# The last checks of 2027-01-06

These follow [the later checks of the same day](run-2027-01-06-later-checks.md), and are recorded in the same way. Somebody who wrote none of the fixes ran them, but for [four runs](#runs-that-the-earlier-page-omits). Every run is here, and none was repeated to make it pass.
Fixes landed meanwhile, so each row names its commit. **`plan full` ran only at 2b1ef41, and only [the last runs](#on-the-final-code) and two others are of the product as it stands since 723c9f7.** Before those, up to nine runs shared 12 of the machine's 32 cores, and other work used those too. "Load" is the whole machine's.

No run lost a confirmed write or gave a wrong answer. Twelve broke `renewed`, `no-error` or `lost-head`, each as an open bug does. One of those [also broke `recovery`](#after-the-last-fixes), by a slow takeover that C3 now lists. [The verdicts](#verdicts) count every open bug.

## `plan full`

Each of its four runs had exactly the plan's flags and every fault that those allow. But **each was made in pieces** that ran side by side: its faults were shuffled and dealt to four or five, with *head-put-back-at-once* at the end of the last.
So no cluster lived for more than about twenty minutes. Every piece ran to its end.

| commit | seed | run | faults | load | confirmed writes | outcome |
|---|---|---|---|---|---|---|
| 2b1ef41 | 271001 | direct | 22 | 17 to 237 | 139,914 | Passed. |
| 2b1ef41 | 271002 | direct | 22 | 153 to 282 | 129,334 | Passed. |
| 2b1ef41 | 271003 | direct | 21 | 201 to 293 | 128,400 | Passed. |
| 2b1ef41 | 271004 | direct | 22 | 103 to 244 | 139,432 | Passed. |
| 2b1ef41 | 271005 | proxied | 21 | 27 to 237 | 265,570 | **Failed.** `renewed`, 25 times (F32 or F97). |
| 2b1ef41 | 271006 | proxied | 21 | 143 to 282 | 213,997 | **Failed.** `no-error`, 16 times (C3). |
| 2b1ef41 | 271007 | proxied | 21 | 190 to 293 | 227,104 | Passed. |
| 2b1ef41 | 271008 | proxied | 20 | 111 to 293 | 250,842 | **Failed.** `renewed`, 3,170 times (F97). |
| 2b1ef41 | 271009 | proxied | 21 | 201 to 293 | 196,477 | Passed. |
| 2b1ef41 | 271010 | five | 21 | 27 to 237 | 370,489 | **Failed.** `renewed`, 28 times (F32). |
| 2b1ef41 | 271011 | five | 21 | 143 to 293 | 381,355 | **Failed.** `renewed`, 248 times (F32). |
| 2b1ef41 | 271012 | five | 21 | 157 to 293 | 379,278 | **Failed.** `renewed`, 7,925 times (F97). |
| 2b1ef41 | 271013 | five | 20 | 103 to 293 | 328,503 | Passed. |
| 2b1ef41 | 271014 | five | 21 | 158 to 293 | 335,832 | **Failed.** `lost-head`, once (R1). |
| 2b1ef41 | 271015 | churn | 22 | 17 to 237 | 129,780 | Passed. |
| 2b1ef41 | 271016 | churn | 22 | 153 to 282 | 112,331 | Passed. |
| 2b1ef41 | 271017 | churn | 21 | 169 to 293 | 119,093 | Passed. |
| 2b1ef41 | 271018 | churn | 22 | 103 to 217 | 122,926 | Passed. |

## The other runs at 2b1ef41

A row that gives only flags is `promises run` with those.

| commit | seed | run | load | confirmed writes | outcome |
|---|---|---|---|---|---|
| 2b1ef41 | 271019 | `plan short`: direct | 17 to 192 | 64,379 | Passed. |
| 2b1ef41 | 271019 | `plan short`: proxied | 156 to 237 | 63,522 | Passed. |
| 2b1ef41 | 271019 | `plan short`: kept | 143 to 175 | 32,138 | Passed. |
| 2b1ef41 | 271019 | `plan short`: head | 143 to 160 | 4,146 | Passed. |
| 2b1ef41 | 271020 | `plan more`: direct | 17 to 192 | 34,134 | Passed. |
| 2b1ef41 | 271020 | `plan more`: proxied | 166 to 237 | 47,522 | Passed. |
| 2b1ef41 | 271020 | `plan more`: light | 143 to 165 | 3,692 | Passed. |
| 2b1ef41 | 271021 | `plan disasters`: direct | 17 to 192 | 43,517 | Passed. |
| 2b1ef41 | 271021 | `plan disasters`: learners | 143 to 237 | 100,147 | Passed. |
| 2b1ef41 | 271022 | `WRITES=800 test/power-cuts` | 143 to 281 | 271,116 | Passed all four stages, with 45 cuts on three and five nodes. The build that does not sync was caught. |
| 2b1ef41 | 271023 | `--quiet 3s --proxy 2 --relay bin/relay --faults impatient-writes,stream-lists,dead-leader,reset-proxy-links,bucket-cut-follower,wake-leader,quick-deaths` | 141 to 208 | 101,031 | Passed. |
| 2b1ef41 | 271024 | `--quiet 3s --churn --mounts --faults hang-disk` | 197 to 208 | 14,596 | Passed. |
| 2b1ef41 | 271025 | `plan fast` | 103 to 210 | 258,843 | Passed, at 1,091 writes a second. `porcupine` gave up on all four registers, and judged nothing. It warned that writes fell from 1,265 to 573 a second while the herd replayed. |

## After more fixes

The checker was the same. Seed 271029 had the faults in which F32 had shown, since that had been narrowed again.

| commit | seed | run | load | confirmed writes | outcome |
|---|---|---|---|---|---|
| c481400 | 271026 | `plan short`: direct | 103 to 161 | 65,086 | Passed. |
| c481400 | 271026 | `plan short`: proxied | 103 to 210 | 57,166 | Passed. |
| c481400 | 271026 | `plan short`: kept | 154 to 192 | 25,665 | Passed. |
| c481400 | 271026 | `plan short`: head | 151 to 160 | 4,246 | **Failed.** `lost-head`, once (R1). |
| c481400 | 271027 | `plan more`: direct | 103 to 161 | 31,995 | Passed. |
| c481400 | 271027 | `plan more`: proxied | 129 to 210 | 44,828 | Passed. |
| c481400 | 271027 | `plan more`: light | 154 to 189 | 3,751 | Passed. |
| b89f418 | 271028 | `plan disasters`: direct, by itself | 135 to 210 | 42,018 | Passed. |
| b89f418 | 271029 | `--secure --proxy 2 --faults shrink-strand-leader,shrink-to-one-wipe,bucket-outage-stall-leader,chaos,shrink-kill-leader,recover-twice,rolling-restart,reset-proxy-links,dead-leader` | 130 to 210 | 120,540 | **Failed.** `renewed`, 45 times (F32 or F97). |
| ff68d02 | 271030 | `plan short`, its runs side by side: direct | 89 to 167 | 63,624 | Passed. |
| ff68d02 | 271031 | the same: proxied | 126 to 167 | 59,318 | Passed. |
| ff68d02 | 271032 | the same: kept | 146 to 167 | 26,145 | Passed. |
| ff68d02 | 271033 | the same: head | 153 to 162 | 4,263 | Passed. |
| ff68d02 | 271034 | `WRITES=800 test/power-cuts` | 69 to 167 | 160,817 | Passed all four stages, with 39 cuts on three and five nodes. The build that does not sync was caught. |
| ff68d02 | 271035 | `wholeapi -for 90s` | 92 to 167 |  | Passed: 16,944 revisions, 18 faults, 6 imports and 8 restores. |

These runs had neither *failover-storm* nor *shrink-slow-leases* through proxies, so their passes do not show that C3 or F97 is mended. R1 shows only now and then.

## What broke

The report prints only a few breaches of a rule, so every renewal was looked up in the records of the runs that broke `renewed`. Each of those breaches was a TTL that was short, and above zero. `lease-early` held in every run.

**`renewed` broke in *shrink-slow-leases*, in both runs that had that fault and proxies** (271008 and 271012). Leases of 10 s were answered with 3 to 9 s, mostly within a second, while each put took 2 s.
That is [F97](../bugs/bug-F97-early-answers-are-short.md). In 271012, 44 of the answers came earlier, as the leader gave up its quorum, and are like the next ones.

**`renewed` also broke after single stalls, which is [F32](../bugs/bug-F32-a-short-ttl-after-one-stall.md).** On five nodes, 246 answers had 6 to 9 s after waits of 3 to 4.8 s, in *shrink-strand-leader* (271010), and in *shrink-to-one-wipe*,
*shrink-kill-leader* and *chaos* (271011). In 271011 another 30 had 1 to 9 s after waits of 8 to 12 s, in *bucket-outage-stall-leader*.
In the *chaos* of 271005, 25 had 6 s. They came from a leader that had just begun to serve without voters, after two failovers and with puts of 2 s, which fits both F32 and F97.
At b89f418, 45 had 6 to 9 s in the *chaos* of 271029, while the puts of a leader without voters were held for 5 s. That fits both too. The four other faults in which F32 had shown had none there.

**`no-error` broke in *failover-storm*, which is [C3](../bugs/bug-C3-a-failover-takes-longer-than-promised.md).** In 271006, 16 calls through proxies passed their deadline of 10 s, and the slowest answer took 21 s.
Its logs show 18 winners in 20 s. Only seven served, each 0.46 to 0.64 s after it had won, and until the last the next had won within 1.4 s more. The same fault passed on five nodes.

**`lost-head` broke in *head-put-back-at-once*, which is [R1](../bugs/bug-R1-a-head-that-is-put-back.md).** In 271014 and 271026 the leader that was cut off put the head once, on top of the older one, and then halted. No other rule broke in those runs.

## After the last fixes

More fixes changed which nodes a proxy or package `client` admits, sign-ins, renewals, puts to the bucket, `cairn recover` and a leader's stepping down. Another person, who wrote none of them, then ran the same checker, with up to seven runs on 10 cores.
Every run had `--quiet 3s`, and none was void. At 6b0235e each of the proxies' 19 faults ran with `--secure`, and again with `--relay`. `wholeapi` was not run again, and the power cuts only [later](#on-the-final-code).

| commit | seed | run | load | confirmed writes | outcome |
|---|---|---|---|---|---|
| 6b0235e | 271101 | `plan short`: direct | 37 to 145 | 64,459 | Passed. |
| 6b0235e | 271101 | `plan short`: proxied | 132 to 187 | 57,080 | Passed. |
| 6b0235e | 271101 | `plan short`: kept | 174 to 204 | 26,824 | Passed. |
| 6b0235e | 271101 | `plan short`: head | 189 to 242 | 4,009 | Passed. |
| 6b0235e | 271102 | `plan more`: direct | 37 to 149 | 33,865 | Passed. |
| 6b0235e | 271102 | `plan more`: proxied | 146 to 187 | 41,074 | Passed. |
| 6b0235e | 271102 | `plan more`: light | 174 to 204 | 3,693 | Passed. |
| 6b0235e | 271103 | `plan disasters`: direct | 37 to 145 | 44,434 | Passed. |
| 6b0235e | 271103 | `plan disasters`: learners | 150 to 317 | 98,150 | Passed. |
| 6b0235e | 271104 | `--secure --proxy 2 --faults reset-proxy-leader,restore,dead-leader,unplug-follower,wake-leader,recover-twice,quick-deaths,proxy-cut-leader,proxy-cut-requests,kill-proxy,read-only-at-endpoint,restart-proxy,shrink-slow-leases,shrink-strand-leader,stale-successor,bucket-late-puts,kill-all,rolling-restart,chaos,wipe-leader,failover-storm` | 44 to 400 | 242,106 | **Failed.** `renewed`, 3,462 times (F97, and F32 or F97). |
| 6b0235e | 271105 | `--secure --proxy 2 --faults reset-proxy-links,restore-twice,dead-follower,unplug-leader,wake-follower,proxy-cut-follower,proxy-cut-answers,late-copies-new-leader,pause-proxy,restart-proxy-dead-leader,import,lose-most-disks,shrink-to-one-wipe,shrink-kill-leader,bucket-outage-stall-leader,bucket-lost-replies,bucket-cut-leader,strand-leader,read-only-on-old-head,rebuild-old-head,head-put-back-at-once` | 44 to 355 | 213,317 | Passed. |
| 6b0235e | 271106 | `--proxy 2 --relay bin/relay --faults impatient-writes,reset-proxy-leader,reset-proxy-links,restore,read-only-at-endpoint,dead-leader,dead-follower,unplug-leader,unplug-follower,wake-leader,wake-follower,quick-deaths,recover-twice,proxy-cut-leader,proxy-cut-follower,proxy-cut-requests,proxy-cut-answers,late-copies-new-leader,kill-proxy,pause-proxy,restart-proxy,restart-proxy-dead-leader,stream-lists` | 44 to 376 | 232,241 | Passed. |
| 6b0235e | 271107 | `--nodes 5 --secure --proxy 3 --churn --faults cut-leader,bucket-slow-pause,shrink-pause-leader,bucket-errors,strand-all,unplug-leader,late-copies-new-leader,wipe-and-cut,bucket-only-failover,kill-all-wipe-leader,quick-deaths,head-rolled-back` | 51 to 400 | 219,107 | **Failed.** `recovery`, once (since listed under C3), and `renewed`, 6 times (F32). |
| 6b0235e | 271108 | `--proxy 2 --relay bin/relay --faults restore-twice,import,read-only-on-old-head,pause-leader,cut-leader,strand-leader,stale-successor,bucket-cut-leader,bucket-outage-kill-leader,shrink-kill-leader,kill-all,rebuild-missing-head,lose-most-disks,rolling-restart,wipe-leader,head-missing` | 48 to 400 | 139,284 | Passed. |
| 6b0235e | 271109 | `--secure --churn --faults bucket-late-puts,bucket-lost-replies,bucket-slow-pause,shrink-pause-leader,shrink-strand-leader,bucket-errors,bucket-long-outage,bucket-outage-reset-leader,cut-leader-out,cut-leader-in,stop-all-slow-wipe,stop-all-wipe,head-missing-restart,head-rolled-back-restart,verify,head-put-back-at-once` | 48 to 400 | 106,578 | Passed. |
| 3e94df5 | 271110 | `--secure --proxy 2 --faults recover-twice,rebuild-old-head,rebuild-missing-head,lose-most-disks,dead-leader,reset-callers,slow-watchers,pause-leader,head-rolled-back` | 48 to 336 | 88,494 | Passed. |
| 3e94df5 | 271111 | `plan short`, its runs side by side: direct | 48 to 92 | 64,851 | Passed. |
| 3e94df5 | 271112 | the same: proxied | 48 to 92 | 64,785 | Passed. |
| 3e94df5 | 271113 | the same: kept | 48 to 92 | 26,478 | Passed. |
| 3e94df5 | 271114 | the same: head | 50 to 57 | 4,257 | Passed. |
| 723c9f7 | 271115 | `--secure --proxy 2 --faults dead-leader,quick-deaths,proxy-cut-leader,restart-proxy-dead-leader,read-only-at-endpoint,wake-leader,kill-all,rolling-restart` | 53 to 194 | 99,412 | Passed. |
| 723c9f7 | 271116 | `--proxy 2 --relay bin/relay --faults dead-leader,quick-deaths,proxy-cut-leader,restart-proxy-dead-leader,unplug-leader,cut-leader,late-copies-new-leader` | 53 to 125 | 79,466 | Passed. |
| 6b0235e | 271117 | `--nodes 5 --secure --proxy 3 --churn --faults shrink-pause-leader` | 79 to 92 | 32,391 | Passed. |

**`renewed` broke as before.** Every renewal of 271104 and 271107 was looked up. Each breach was a TTL that was short, and above zero, and `lease-early` held. In 271104, 3,192 answers in *shrink-slow-leases* had 3 to 9 s of 10, nearly all within a second, which is F97.
Another 270 had 6 to 9 s after waits of 3.1 to 7.5 s, in two stalls of *chaos* in which the leader gave up its voters. That fits both F32 and F97. In 271107, six had 7 to 9 s after waits of 3 to 3.8 s, as the leader lost its quorum, which is F32.

**`recovery` broke in *shrink-pause-leader*, on five nodes at a load of 330** (271107). A leader without voters was paused for 20 s, and no successor confirmed a write in that time. The other node waited out the lease, as it must, and bid after 17.1 s.
It won 0.4 s later, served 1.5 s after that, and its next head landed just as the pause ended. Writes stopped for 20.7 s, where they had for 19.4 s in 271013. The README then said that a crash without a quorum costs 17 s, and no known issue had this case.
It now says 17 to 21 s, and lists the case under C3. That C3's longer takeover is the cause was not shown, and the case has no test of its own. The checker does not judge `fencing` after such a pause. By the bucket's log, the woken leader put only its own record in the next 19 s.
271117 was then run for comparison, with that fault alone and less load, and writes stopped for 19.8 s. So the margin is thin at any load that was tried, and this pass does not undo the failure.

## On the final code

cadd41e differs from 723c9f7 only in documents and tests. Somebody who wrote none of the fixes ran four plans and the power cuts on it, side by side, with no limit on their cores. The machine was quieter than for most runs above, but not idle.
None was void. `plan full`, `--relay`, *hang-disk* and `wholeapi` were not run.

| commit | seed | run | load | confirmed writes | outcome |
|---|---|---|---|---|---|
| cadd41e | 271201 | `plan fast` | 28 to 69 | 546,844 | Passed, at 2,520 writes a second. `porcupine` gave up on all four registers, and judged nothing. |
| cadd41e | 271202 | `plan short`: direct | 28 to 69 | 65,120 | Passed. |
| cadd41e | 271202 | `plan short`: proxied | 28 to 65 | 71,407 | Passed. |
| cadd41e | 271202 | `plan short`: kept | 20 to 48 | 20,162 | Passed. |
| cadd41e | 271202 | `plan short`: head | 15 to 20 | 4,193 | **Failed.** `lost-head`, once (R1). |
| cadd41e | 271203 | `plan more`: direct | 28 to 69 | 33,176 | Passed. |
| cadd41e | 271203 | `plan more`: proxied | 33 to 65 | 50,687 | Passed. |
| cadd41e | 271203 | `plan more`: light | 22 to 44 | 3,726 | Passed. |
| cadd41e | 271204 | `plan disasters`: direct | 28 to 69 | 43,518 | Passed. |
| cadd41e | 271204 | `plan disasters`: learners | 10 to 65 | 101,132 | Passed. |
| cadd41e | 271205 | `WRITES=800 test/power-cuts` | 28 to 69 | 166,212 | Passed all four stages, with 46 cuts on three and five nodes. The build that does not sync was caught. |

**`lost-head` broke as before, which is [R1](../bugs/bug-R1-a-head-that-is-put-back.md)** (271202). The leader that was cut off began a put of the head 36 ms after the older one was put back. It landed, and the leader halted 0.26 s later.
No other rule broke. So this case needs no starved machine.

**`plan fast` reached 3,000 writes a second in only two of its nine faults,** *wipe-and-narrow* and *restore*. Its means were 2,029 in *bucket-slow-failover*, where writes stopped for 6.8 s, 2,310 in *pause-leader* and 2,940 in *herd*.
All 2,000 watchers of the herd caught up in 2.4 s, and writes meanwhile stopped for at most 0.03 s.

**In the power cuts, writes once stopped for 76 s,** which is within what the script allows. All three disks were full, puts took 2 s, and the power failed three times in 45 s. A winner had not served in the 9 s before the second cut.
Its epoch had no voters, so after each start the nodes had to wait out its lease, and the third cut came before they had. They served 30 s after that cut, with room on their disks again, and had lost nothing.

These runs had neither *failover-storm* nor *shrink-slow-leases* through proxies, nor *shrink-pause-leader*, nor X10's cases. So their passes do not show that any open bug is mended.

## Runs that the earlier page omits

The fixes' author ran these. They are given as that person reported them, without their load or counts.

| commit | seed | faults | outcome |
|---|---|---|---|
| not given | 270891 | *recover-twice*, *rebuild*, *lose-most-disks* | Passed. |
| 2b1ef41 | 270961 | not given | **Void.** It checked nothing: this and the next were started on the same ports. |
| 2b1ef41 | 270962 | not given | **Void,** for the same reason. |
| 2b1ef41 | 270963 | *kill-leader* and *verify*, with `--churn` | Passed. |

## The simulation

Fresh seeds, run by an author of the fixes. [Earlier ones](run-2027-01-06-later-checks.md#the-simulation) are on the page before.

| commit | seeds | outcome |
|---|---|---|
| 2b1ef41 | 200,000 from 74,000,001 | **Seed 74160279 failed:** [F121](../bugs/bug-F121-uploads-of-an-ended-epoch.md), which was fixed. |
| 6b0235e | 100,000 from 75,000,001 | Passed. |
| cadd41e | 100,000 from 76,000,001 | **Seed 76000528 failed:** [F122](../bugs/bug-F122-a-slow-replay-of-small-chunks.md), which is open. A first run of these was stopped for time, and had found the same. |

Neither failure lost a write or answered wrongly.

## Other checks

An author of the fixes ran these on the final code, beside other loads. `go test ./test/abuse -full` passed. So did the six tests behind `-upgrades`, from a6a32ea.
On a fresh clone and four cores, `go run ./cmd/cairn dev` served a put and a get. The README's test command was not run on four cores.

## Verdicts

These take the place of [the earlier verdicts](run-2027-01-06-later-checks.md#verdicts), for all 90 promises of [the list](../../test/promises/LIST.md). A promise that an open bug of the [README](../../README.md#known-issues) breaks at cadd41e is **broken** here, even if every run kept it.
Only the first four rows were seen to break on this page. The other bugs were assigned by reading, many of them on the earlier page. F14 and F104 fit no numbered promise.
"Held" speaks only of the runs on this page, which for the last fixes are [these](#after-the-last-fixes) and [those on the final code](#on-the-final-code). Reproductions that were aimed at single cases broke several such promises at 2b1ef41: [the journal](../bugs/README.md#bugs) has those bugs, from F110 on.

| promises | verdict |
|---|---|
| 45 | **Broken** by R1, in three of twelve runs of *head-put-back-at-once*, among them the only one on the final code. |
| 55 | **Broken** by C3, in *failover-storm* on nodes that are short of CPU. That fault passed through proxies at 6b0235e, in its one run. Also by X6, and by the cost of X10's fix: a client can stay for about 15 s on a proxy that has lost its nodes. No run here had that case. |
| 58 | **Broken** as the checker reads it, by F32 and F97. Each renewal was answered once, and in order. |
| 12 | **Broken** once as the checker reads it, in 271107, which C3 now lists: without voters, and short of CPU, a successor served but confirmed no write within the pause. No woken leader committed anything. It otherwise held as 13 did. |
| 1, 15, 16 | **Broken** by J14. |
| 5, 6, 25, 57, 74, 75, 76 | **Broken**: 5, 75 and 76 by A1, 5 by F92, F98, F100, F117 and J16, 5 and 57 by F83, F93 and F94, and 25 by F90. For python3-etcd3gw, F91 breaks all but 57. 74 also has an exception. |
| 17, 39, 85 | **Broken**: 17 by F83, F94 and F100, 39 by F98 and J16, and 85 by F91. |
| 30, 33, 80 | **Broken**: 30 and 80 by F102, 33 by E3, and 80 by T3 and E4. |
| 34, 35, 42 | **Broken**: 34 by K1, L5, F5, F96 and F101, 35 by R12, and 42 by R12, K4, F33, F101 and J26. |
| 41, 44, 46, 84 | **Broken**: 41 by K6 and F78, 44 by R1, V2, K4 and F55, 46 by R1, and 84 by C3, X6 and the cost of X10's fix. |
| 43, 47, 48, 50 | **Broken**: 43 and 48 by F70, 47 and 48 by what remains of F80, 48 by F55, and 50 by F76. |
| 64, 67 | **Broken**: 64 by F117, and 67 by F51. |
| 54, 61 | **Broken** by X10. So is 54 by whatever breaks a promise of the brief. |
| 23, 27, 51, 59 | Held in the runs, but **not kept in full**: each has [an exception](../../test/promises/LIST.md#exceptions-to-the-promises). |
| 2, 3, 4, 7, 8, 9, 10, 18, 19, 20, 21, 22, 26, 28, 31, 32, 36, 37, 38, 40, 56, 63, 66 | Held. |
| 62 | Held at 2b1ef41 and 6b0235e, in the two runs of *impatient-writes*. |
| 13, 14 | Held on the final code, at means of 2,029 and 2,940 writes a second in their faults, with 2,000 watchers and little history. That is below the brief's size, for which [other runs](run-2027-01-06-full-size.md) were made. |
| 29, 53, 60, 65, 88 | Held as far as the runs go: calls through proxies, a rolling restart but no upgrade, lists and observers, changes of password, and the proxy's member list. |
| 49, 52, 69, 72, 77, 78, 79, 81 | Held as far as the runs go: restores of uncompacted moments by right clocks, the tools with all nodes down, no secret in a log or a metric, a full store but not its alarm, recoveries that deleted nothing, full disks and a follower's that hangs (only at 2b1ef41), and two learners. |
| 11, 24, 68, 70, 71, 73, 82, 83, 86, 87, 89, 90 | **Not tested** by any run here. The earlier page has runs of older commits for all but 11, 24, 82 and 87. |
