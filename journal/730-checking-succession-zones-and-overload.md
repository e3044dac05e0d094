# The promise check, with succession, inlets and overload

A second reader's record of 2027-01-08. No run had a wrong answer, a lost write or a missed event. Three failed for other reasons, given below.

## The documents

The brief's promises are 1 to 14 of [the list](../test/promises/LIST.md), which has 121. Since 343b1197 none is weaker with default flags. 35 and 80 are narrower only with `--succession`, and 1 only with `--trust-disks`.
38 has lost its limit on `snapshot save`, and reads as in v0.2.0. As then, a large snapshot needs room on the disk.

## What the checker lacked

No fault had a leader fall silent in an outage and judged its heir. The load never made a node refuse at its door, and the data was too small for a snapshot to be a draft.
The plans `succession` and `strain` now do all three. In their first runs 140,599 writes were refused, and five leaders in turn wrote one snapshot.

## Runs

Other work shared the machine, at a load of 30 to 470 on 32 cores. The disks were in memory. Each run was made once.

| commit | seed | run | verdict |
|---|---|---|---|
| 3f304c32 | 7301 | `plan short` | three passed, and `head` **failed** |
| | 7302, 7303 | `plan disasters`, `plan more` | passed |
| | 7304 | seven nodes in zones, five voters, `--churn` | passed |
| | 7305 | `--succession=always`, *heir-\** | passed |
| ddd4c575 | 7306, 7307 | *flood*; *cut-snapshots-short* | passed |
| | 7308 | `--succession=auto`, *heir-\**, `--churn` | passed |
| 2a057fc9 | 7309 | five nodes in zones, TLS, two proxies with `--zone` | passed, and no call failed |
| | 7310 | `always`: heads rebuilt beside an unclaimed heir, or rolled back; *chaos* | passed |
| | 7311, 7312 | *flood* through proxies, and through package `client` | passed |
| 29338f73 | 7313 | 2,000 writes a second in zones | passed; porcupine gave up on four registers |
| | 7314 | `auto` with a lease of 4 s, five nodes in zones, proxies | passed |
| | 7315 | nodes built with `-race`: zones, `always`, drafts | passed |
| 17fac7be | 7316 | `plan upgrade` | passed |
| | 7317 | seven nodes in zones, with `--direct-bytes` far too small | passed |
| | 7318 | `--trust-disks` and `always`, with crashes and lost disks | passed |
| | 7319 | `record` beside `bench heartbeats --rate 50000 --kill` | **failed** |
| 9cfee4b4 | 7321 to 7323, 7325 | `plan short`, `disasters`, `succession`, `more` | passed |
| | 7324 | `--shared`, beside `bench load`, through a killed leader | **failed** |
| | 7326 | `bench heartbeats --rate 100000 --kill`, which has its own audit | passed; it reached 54,000 to 84,000 a second, and the longest gap was 0.18 s |
| | 7327, 7329 | `plan strain`, `plan zones` | passed |
| | 7328 | the brief's three failures, at 2,500 writes a second in zones | passed; porcupine gave up on four registers |

- **7301** broke `lost-head`. The leader that was cut off put the head once more, and confirmed nothing by it. That is one of the [known issues](../docs/known-issues.md) R1.
- **7319** broke `recovery`, by our mistake: the benchmark stopped its cluster before the recorder's closing write. So `run` now has `--shared`, and keeps the cluster itself.
- **7324** broke `served`. The load was 60,000 writes a second at first, 40,000 before the kill, and 15,000 to 19,000 while the node was down. 448 late repeats were told "too old to know", 388 of them where the rule allows no error.
  Each was at least 31 s and 948,000 revisions old, so this is the limit of promise 9. The rule stays as it is. That limit says a million writes, though the floor rises by tenths, so that only 900,000 are sure. That is not new.
  The load outlived this run, and ended with a failed compare when the next run's empty cluster took the same ports.

With the line open and the bucket out, writes stopped for 0.03 to 0.05 s when the leader died, and 0.21 to 0.34 s when it fell silent (7305, 7308, 7314, 7315).

No run was made to put a restore's writes on the disk. Only the simulation is known to reach that.
