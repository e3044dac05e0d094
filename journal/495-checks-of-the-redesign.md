# Checks of the redesign, and of the upgrade in place

These are runs of [the promise checker](../test/promises) and [the power cuts](../test/power-cuts) on 2027-01-08, by someone who wrote none of the product.
They ran side by side on 7 cores of a busy machine. None was repeated, and no rule was changed.

| commit | seed | what | confirmed writes | outcome |
|---|---|---|---|---|
| fd64ba3 | 49501 | `plan short` | 170,025 | Three runs passed. **`head` failed**, on `lost-head` alone. |
| fd64ba3 | 49601 | `plan more` | 85,222 | Passed. |
| fd64ba3 | 49701 | `plan disasters` | 149,969 | Passed. |
| fd64ba3 | 49801 | `plan upgrade` | 47,535 | Passed. |
| 4a10a22 | 49901 | power cuts | 174,428 revisions | `proof` and `teeth` passed. **`three` and `five` failed** on logged errors. Their records kept every promise. |
| 4a10a22 | 49902 | `plan zones` | 131,546 | Passed. |
| 4a10a22 | 49903 | `plan full`'s run `backlog`, and then *bucket-outage-pause-all* | 41,579 | Passed. |
| 4a10a22 | 49904 | `plan full`'s run `no-outage-lease` | 14,856 | Passed. |
| 4a10a22 | 49905 | `plan upgrade` | 46,163 | Passed. |
| 4a10a22 | 49906 | `plan fast` | 395393 | PASS. |

fd64ba3 has zones, but no outage lease. The rest of `plan full` was not run.

## The failures

**`lost-head` is [R1](bugs/bug-R1-a-head-that-is-put-back.md), which is open.** The leader that was cut off put the head once, on the older one, and halted within 0.3 s.
It confirmed nothing by that, and all nodes went on once the newest head was back.

**The power cuts allow no line at ERROR,** and a node now logs `trouble kind=no_leader` at that level after 3 s without a leader.
A takeover under 2 s puts takes longer, and mends by itself. The rule stands, so these stages fail until the product logs a short wait as a warning. That is not done.

## The upgrade

With `--older`, v0.2.0 makes the cluster and takes the load, and one record spans both builds. A cluster can be upgraded only once, so each of the three
faults has a run of its own. Writes stopped for 5.1 to 8.0 s. Proxies were not upgraded in these runs.

## Promises that are weaker than in v0.2.0

Changes of design weakened 23 (a jump compacts), 31 and 75 (a key lease may last longer), 49 (a restore writes in its source) and 67 (an id that names nobody).
The list gives each limit. The exception to 33 was an open bug, and is now a limit with a remedy. The rewriting of the list alone weakened none.
