# The promises after light nodes, limits and the loop

The checker had not run since the followers began to upload chunks and relay entries, or since light nodes, limits, settings, authors and the event loop came.
Most of those are outside the simulation. So a checker who wrote none of them recorded clients' calls under mixed faults, and checked each record against [the list of promises](../../test/promises/LIST.md).

**No record shows a lost write or a wrong answer.** Four runs failed all the same. Each failure is traced below to its checker or its scenario, and none led to a change in the product.

## The two checkers

[test/promises](../../test/promises/README.md) ran unchanged, but for one message that it expects. It has no light nodes, and its nodes are never busy enough to delegate an upload.

The other is a recorder outside this repository, which replays every call and event on a model of etcd's API, and overlaps up to three faults. It was extended for these runs:

| what | how it was reached | what was checked |
|---|---|---|
| light nodes and relays | `--direct-bytes` of 16 to 64 KiB and narrow watches, so that a light node is sent few values. Each fetched hundreds or thousands from its peers. | Every answer and event, as on any node. |
| uploads by followers | `--chunk-bytes 1MiB` and 2 to 4 MB/s of large values. Followers put tens to hundreds of megabytes in such a run. | Old reads, replays, empty disks, `cairn verify`, and in most runs a restore, a restored backup and an import. |
| limits | Fixed limits on two prefixes, while others and rates came and went. | The sums at every revision, each refusal for a fixed limit, each node's sums at the end, and that no deletion is refused. |
| the reserve | `cairn set` lowered the quota now and then. | No grant, lock, campaign or put under a reserved prefix gets `NOSPACE`. |
| `cairn set` and `cairn limit` | A rising number was set at one node and read at another. | No read is older than the last that was confirmed. |
| authors | Two users wrote. | `cairn log` has each change of the record, with its size and user. `cairn undo --by` leaves what the model says. |
| gzip and Unix sockets | A tenth of the calls and streams were in gzip, and each node had a socket too. | The same model. |
| a starved leader | It was confined to one core, beside three busy loops. | The same model. The logs show the handovers. |

**Both can fail.** Each of 21 ways of bending one of the recorder's records broke the rule that it should. test/promises caught one message that was dropped from a record of 223,398 deliveries.
test/power-cuts caught a build that does not sync its log.

In the recorder's tables, "3 + 2 light" is three full nodes and two light ones, and "uploads" means that followers uploaded chunks. Every run has a proxy, and most have a read-only node.
The faults are counted as they were begun:

| fault | meaning |
|---|---|
| kill, stop, pause | SIGKILL, SIGTERM or SIGSTOP for one node, for up to 20 s |
| link | a cut, also one way or of a zone; a narrow link; resets |
| bucket | slow, failing, silent or throttled, for one node or all |
| move | a call of `MoveLeader` |
| all | every node killed or stopped |
| empty, old | a node returns with such a disk |
| power | the power of one node or of all is cut |
| disk | frozen, failing or full, or with rotten caches |

The longest gap is the longest time without a confirmed write that includes 2 s with a majority of the processes up. It is empty if there was none.
It is no measure of a failover: the faults overlap, and a start takes about 4 s. The gaps were not traced one by one.

## The last build

All of these ran on 23bb854d, six at a time on 12 cores that other checks used too, at a load of about 130. The run with `--rate 3000` confirmed only 358 writes a second, so it says nothing of the brief's load.
The 21 bends were caught again, in the record of seed 120214.

| commit | seed | set-up | faults | calls | confirmed writes | events | longest gap | verdict |
|---|---|---|---|---|---|---|---|---|
| 23bb854d | 120214 | 3 + 2 light, TLS, users, limits, uploads | 2 kill, 3 pause, 5 link, 5 move | 14,552 | 9,367 | 41,008 | 2 s | passed |
| 23bb854d | 120201 | 4 + 2 light, 3 zones, limits, a full store, 3 or 4 voters by `cairn set`, uploads | 1 stop, 1 pause, 4 link, 10 bucket, 5 all, 5 empty, 1 disk | 30,505 | 12,395 | 86,661 | 17 s | passed |
| 23bb854d | 120202 | 3 + 2 light, TLS, users, limits, a full store, compactions every 8 s | 2 kill, 2 stop, 2 pause, 7 link, 2 bucket, 3 move, 1 all, 1 old, 2 disk | 58,963 | 32,810 | 148,938 | 8 s | **failed:** observe |
| 23bb854d | 120203 | 3 + 1 light, crowds resuming, 200 connections that watch hot keys, values over 512 KiB, wide deletions, uploads | 3 kill, 3 pause, 1 link, 1 bucket, 3 empty, 6 disk | 60,022 | 34,042 | 400,973 | 4 s | passed |
| 23bb854d | 120204 | 5 + 3 light, 3 zones, relays, uploads | 2 kill, 3 stop, 7 pause, 11 link, 1 move | 22,443 | 11,771 | 105,341 |  | passed |
| 23bb854d | 120205 | 3 + 1 light on ext4 images, encrypted, `backup --follow`, uploads | 1 pause, 1 link, 1 bucket, 13 power, 4 disk | 23,669 | 8,059 | 55,575 | 69 s | **failed:** no-phantom |
| 23bb854d | 120206 | 3 + 1 light, 512 MiB, encrypted, 40 s of retention, uploads | 1 stop, 2 pause, 7 link, 5 bucket, 2 all, 1 empty, 2 disk | 40,029 | 21,738 | 131,108 | 9 s | passed |
| 23bb854d | 120207 | 4 + 1 light, `--succession always`, uploads | 2 kill, 3 stop, 4 pause, 6 link, 6 bucket, 4 move, 3 empty | 65,247 | 38,653 | 277,982 | 2 s | passed |
| 23bb854d | 120208 | 3 nodes, a bucket that always loses 8% of requests and of replies and delays 10% of puts, uploads | 4 kill, 2 stop, 1 pause, 4 link, 1 move, 6 all, 11 empty, 1 old | 29,042 | 15,026 | 83,286 | 14 s | passed |
| 23bb854d | 120209 | 3 + 2 light, a voter away for a minute at a time, `backup --follow` killed again and again, uploads | 6 kill, 5 stop, 5 pause, 2 link, 2 bucket, 3 move, 1 disk | 24,392 | 10,594 | 62,506 | 8 s | passed |
| 23bb854d | 120210 | 3 + 1 light, one fault at a time, and no call through the proxy or package `client` may fail | 1 kill, 1 stop, 1 pause, 8 link, 2 move | 25,979 | 12,900 | 81,285 |  | passed |
| 23bb854d | 120211 | 3 + 1 light, 200 callers with no pause, 240 connections that watch hot keys, surges of 50 MB/s offered, uploads | 6 kill, 2 pause, 5 link, 4 move | 53,220 | 37,266 | 352,955 | 3 s | passed |
| 23bb854d | 120212 | 3 nodes, starved leaders | 3 pause, 5 link, 5 starve | 161,370 | 111,007 | 779,486 |  | passed |
| 23bb854d | 120213 | 3 nodes, idle for up to 25 s at a time | 2 kill, 1 stop, 3 pause, 7 link, 5 bucket, 3 move, 2 empty | 797 | 251 | 4,695 | not timed | passed |
| 23bb854d | 120215 | 3 + 1 light, 240 connections that watch hot keys, crowds resuming, wide deletions | 5 kill, 7 pause, 9 link, 1 bucket, 1 move, 3 empty, 4 disk | 38,097 | 18,359 | 246,482 | 5 s | passed |
| | | 15 runs | | 648,327 | 374,238 | 2,858,281 | | |

| commit | seed | run | faults | calls | confirmed writes | revisions delivered to watchers | verdict |
|---|---|---|---|---|---|---|---|
| 23bb854d | 1211 | `plan short`: direct | 12 | 123,133 | 46,780 | 263,193 | passed |
| 23bb854d | 1211 | `plan short`: proxied | 5 | 162,204 | 63,823 | 375,385 | passed |
| 23bb854d | 1211 | `plan short`: kept | 3 | 89,979 | 34,300 | 208,115 | passed |
| 23bb854d | 1211 | `plan short`: head | 1 | 18,740 | 5,159 | 28,696 | passed |
| 23bb854d | 1212 | `--rate 3000 --clients 256 --faults bucket-slow-failover,pause-leader,herd` | 3 | 114,358 | 41,164 | 223,355 | passed |
| 23bb854d | 1213 | `plan upgrade`, from v0.2.0: stop | 6 | 32,028 | 12,453 | 76,197 | passed |
| 23bb854d | 1213 | `plan upgrade`, from v0.2.0: crash | 5 | 37,766 | 13,759 | 88,316 | **failed** |
| 23bb854d | 1213 | `plan upgrade`, from v0.2.0: wipe | 7 | 48,777 | 18,857 | 108,288 | passed |
| 23bb854d | 1214 | `--faults rebuild-old-head,full-store,lose-most-disks,kill-all-rot-log,leave-leader,flood`, with a quota of 48 MiB | 6 | 241,749 | 124,980 | 565,129 | passed |
| 23bb854d | 1213 | `plan upgrade`: crash, with the mended checker | 5 | 39,245 | 14,857 | 93,893 | passed |

One more try at the last row never began, since the mended checker had not been built.

### Three failures that were the checkers'

**`no-phantom`, seed 120205.** Eight revisions were unexplained. The three that were traced were written by calls whose connections broke when all nodes lost power, so their outcome was unknown.
More power cuts and an outage of the bucket followed, and they showed 68 s later, at the first moment of service. The rule looked for such a call only 60 s back.
It now looks further if under a second of service lay between, and the same record then passes. That admits more than the old rule did, but no promise bounds when an unknown write shows. A second reader checked the change.

**`observe`, seed 120202.** A node was cut off for 20 s, and a compaction took two winners of an election meanwhile. Its two observers then went on with the winner at that very revision, and told of each later one.
That is promise 60, and the rule had no exception for it. It now admits a skip only to the revision of a compaction, with the model's winner there, and the same record then passes. That too admits more than the old rule did, and a second reader checked it.

**`restore`, in the run *crash* of `plan upgrade`.** test/promises expected etcd's words for a denial from the restored node. A read-only node has had words of its own since before v0.4.0, so any restore with `--secure` broke that rule.
The checker now demands exactly those, and a second reader checked that. The same seed then passed.

## Earlier builds

These shared 16 cores with other work, at a load of up to 300. The three with 200 callers, 2,500 callers and starved leaders had eight cores to themselves.

| commit | seed | set-up | faults | calls | confirmed writes | events | longest gap | verdict |
|---|---|---|---|---|---|---|---|---|
| d8e9078c | 120101 | 3 nodes, package `client` | 1 kill, 3 stop, 2 pause, 14 link, 11 bucket, 5 move, 4 all, 6 empty, 2 old, 2 disk | 44,956 | 14,874 | 268,681 | 16 s | passed |
| d8e9078c | 120102 | 3 + 2 light, TLS, users, limits, uploads | 4 kill, 2 pause, 4 link, 2 move | 10,162 | 5,573 | 30,041 | 9 s | passed |
| d8e9078c | 120103 | 4 + 2 light, 3 zones, limits, a full store, 3 or 4 voters by `cairn set`, uploads | 1 stop, 5 pause, 9 link, 11 bucket, 2 move, 6 all, 9 empty, 1 old, 4 disk | 48,120 | 21,196 | 149,537 | 15 s | passed |
| d8e9078c | 120104 | 3 nodes on ext4 images, limits | 1 stop, 1 pause, 3 link, 3 bucket, 8 power, 14 disk | 44,468 | 21,701 | 172,967 | 22 s | passed |
| d8e9078c | 120106 | 4 + 1 light, `--succession always`, uploads | 5 kill, 8 stop, 8 pause, 7 link, 9 bucket, 5 move, 1 empty, 1 old | 57,922 | 30,910 | 234,111 | 8 s | passed |
| d8e9078c | 120107 | 3 nodes, a bucket that always loses 8% of requests and of replies and delays 10% of puts, uploads | 3 kill, 2 stop, 5 pause, 6 link, 5 move, 8 all, 14 empty, 4 old | 25,886 | 11,207 | 75,656 | 11 s | passed |
| d8e9078c | 120108 | 3 + 2 light, TLS, users, limits, a full store, compactions every 8 s | 1 stop, 1 pause, 5 link, 7 bucket, 6 all, 9 empty, 1 disk | 65,094 | 31,529 | 144,944 | 15 s | passed |
| d8e9078c | 120109 | 3 + 1 light, one fault at a time, and no call through the proxy or package `client` may fail | 2 kill, 1 pause, 11 link, 1 move | 31,520 | 16,034 | 127,478 | 3 s | passed |
| d8e9078c | 120110 | 3 nodes, idle for up to 25 s at a time | 2 kill, 2 pause, 6 link, 4 bucket, 1 move, 2 empty, 1 old | 843 | 224 | 3,685 | not timed | passed |
| d8e9078c | 120111 | 5 + 3 light, 3 zones, relays, uploads | 5 kill, 8 stop, 8 pause, 21 link, 6 move | 30,357 | 16,178 | 132,113 | 7 s | passed |
| d8e9078c | 120112 | 3 + 1 light, 512 MiB, encrypted, 40 s of retention, uploads | 1 kill, 1 stop, 1 pause, 6 link, 9 bucket, 1 move, 6 all, 13 empty, 1 old, 2 disk | 49,032 | 21,929 | 136,280 | 11 s | passed |
| d8e9078c | 120113 | 3 + 1 light, 200 callers with no pause, surges of 50 MB/s offered, uploads | 4 kill, 2 pause, 5 link, 3 move | 142,608 | 108,004 | 603,676 | 2 s | passed |
| d8e9078c | 120114 | 3 nodes on one core each, 2,500 callers | 2 link, 1 starve | 205,380 | 133,104 | 894,429 |  | passed |
| d8e9078c | 120115 | 3 nodes, starved leaders | 7 pause, 4 link, 3 starve | 65,168 | 45,384 | 310,094 |  | passed |
| 55fa762b | 120116 | 3 + 1 light, TLS, limits, built with `-race` | 6 kill, 4 stop, 2 pause, 9 link, 7 bucket, 2 move, 6 disk | 17,012 | 8,727 | 49,908 |  | passed |
| d8e9078c | 120117 | 3 + 2 light, a voter away for a minute at a time, `backup --follow` killed again and again, uploads | 10 kill, 3 stop, 10 pause, 8 link, 3 bucket, 1 move, 3 disk | 59,031 | 28,987 | 187,172 | 3 s | passed |
| d8e9078c | 120118 | 3 + 1 light on ext4 images, encrypted, `backup --follow`, uploads | 1 pause, 6 link, 2 bucket, 11 power, 6 disk | 47,684 | 23,353 | 150,271 | 31 s | passed |
| 7d504834 | 120119 | 5 voters + 2 light, 3 zones, users, limits, uploads | 1 kill, 5 stop, 2 pause, 10 link, 1 bucket, 1 move, 5 all, 6 empty, 2 disk | 38,003 | 18,993 | 145,712 | 10 s | passed |
| 7d504834 | 120120 | 3 + 1 light, thousands of keys at one revision, compactions every 6 s | 10 kill, 3 stop, 21 pause, 34 link, 14 bucket, 15 move, 6 disk | 37,229 | 15,381 | 320,210 | not timed | passed |
| 7d504834 | 120121 | 3 + 1 light, each disk thrown away after a clean exit, uploads | 3 kill, 20 stop, 5 pause, 7 link, 8 bucket, 8 move, 17 empty | 42,359 | 19,056 | 121,419 | 8 s | passed |
| 455a7c11 | 120122 | 3 + 1 light, crowds of 100 watches resuming from the bucket | 3 kill, 3 pause, 5 link, 6 bucket, 1 move, 1 empty, 7 disk | 45,275 | 27,326 | 173,950 | 10 s | passed |
| 455a7c11 | 120123 | 3 + 1 light, crowds of 100 watches resuming from the bucket | 2 pause, 3 link, 7 move, 3 disk | 49,808 | 35,026 | 214,864 |  | passed |
| 9eec390f | 120124 | 3 + 1 light, such crowds, values over 512 KiB, wide deletions, uploads | 1 kill, 2 pause, 1 link, 1 bucket, 3 empty, 4 disk | 28,206 | 15,813 | 214,171 | 2 s | passed |
| | | 23 runs | | 1,186,123 | 670,509 | 4,861,369 | | |

The second run with crowds had a build with one more line, which showed that 23 replays had skipped unwatched keys. The build with `-race` reported no race.

Three more runs have no record, each by a fault of the harness:

- Seed 120105 gave a light node too small a cache, which it refused.
- Seed 120118 asked for XFS, whose tools were missing.
- Seed 120118 on ext4 could not unmount a disk that the harness itself was filling. The table has its third run, without full disks.

| commit | seed | run | faults | calls | confirmed writes | revisions delivered to watchers | verdict |
|---|---|---|---|---|---|---|---|
| d8e9078c | 1201 | `plan short`: direct | 12 | 180,286 | 70,321 | 405,768 | passed |
| d8e9078c | 1201 | `plan short`: proxied | 5 | 150,964 | 58,225 | 327,338 | passed |
| d8e9078c | 1201 | `plan short`: kept | 3 | 93,945 | 36,142 | 223,398 | passed |
| d8e9078c | 1201 | `plan short`: head | 1 | 30,458 | 5,323 | 25,684 | **failed** |
| d8e9078c | 1203 | `plan strain`: flood | 2 | 106,675 | 74,913 | 360,279 | passed |
| d8e9078c | 1203 | `plan strain`: proxied | 2 | 101,050 | 72,794 | 235,372 | passed |
| d8e9078c | 1203 | `plan strain`: snapshots | 2 | 105,064 | 39,936 | 223,632 | passed |
| d8e9078c | 1204 | the run *direct* of `plan disasters` | 10 | 139,004 | 41,743 | 243,575 | passed |
| d8e9078c | 1205 | `plan succession`: always | 7 | 128,724 | 48,455 | 297,636 | passed |
| d8e9078c | 1205 | `plan succession`: guests | 3 | 63,833 | 24,271 | 152,979 | passed |
| d8e9078c | 1205 | `plan succession`: rebuilt | 2 | 33,958 | 12,455 | 70,443 | passed |
| d8e9078c | 1205 | `plan succession`: auto | 7 | 124,506 | 46,195 | 254,929 | passed |

`SEED=1202 FOR=100 WRITES=800 KEYS=5000 test/power-cuts proof three teeth` passed on d8e9078c. Its three voters had 96,057 calls, 51,643 confirmed writes and 740,518 events.

A cut of a loop device cannot show a missing flush, since the log bypasses the page cache. So the flushes of the asynchronous path were counted on 7d504834: 300 puts made 600 calls of `io_submit`, and the device had 655 flushes.

## The failure of *head-put-back-at-once*

With seed 1201 it broke `lost-head`, `isolation`, `recovery` and `verify`. The bucket's log shows that the scenario was at fault:

| second | what happened |
|---|---|
| 27.28 | node1 bids for the lease. One copy of its put gets a 500, but has landed. The others get 412. |
| 27.53 | The scenario sees a new epoch, takes that head away and puts the older one back. It expects that the successor has confirmed writes by now, but node1 has not yet learned that it won. |
| 27.57 | node2 bids on the older head, wins, and serves. node1 follows it. |
| 44.5 | The scenario puts node1's bid back as "the newest head", over some 4,000 later revisions. |
| 45.4 | The nodes see that true rollback, and all three have halted within half a second. |

No node's log shows that it had seen node1's head, and nothing was confirmed under it. That is the limit of promise 45, a rollback of which no trace survives.
The record has one history, no lost write and no wrong answer, though it has no closing reads. The scenario was not changed, and that seed was not run again.
A better one would wait for the successor's first confirmed write. But its haste is what found [R1](../bugs/bug-R1-a-head-that-is-put-back.md), so it should be added beside this one.

## Promise 73 on one core

An overloaded leader with one core can be replaced. That costs a failover, and no wrong answer was seen: the record of three such nodes under 2,500 callers passed, though their leader changed only when it was starved on purpose.

| load on three nodes of one core each | runs in which the leader was replaced |
|---|---|
| `bench load` at 11,000 and 16,000 writes a second | 2 of 2 |
| 6,000 callers that put 4 KiB, with no deadline and no watchers | 0 of 2 |
| 18,000 callers with a deadline of 2 s, and five watchers for each write | 2 of 2 |

The last is now `TestAnOverloadedLeaderWithOneCoreKeepsItsLease`, which runs only with `-known`. Its takeovers in the log that was read took 0.4 to 0.8 s. The bug is not fixed, and these runs were on d8e9078c.

## Not checked here

These rest on the tests that the list names.

- Size and speed (11, 14, 84). No run had over a few thousand keys, or more than a few thousand watches at once.
- Jumps of the clock, real stores, real machines, XFS, and a disk that loses what it had taken but not flushed.
- That a rate holds (141). Only its refusals were checked, and that slowed watches miss nothing. Nor were the reserve's upper bounds, or the limits in a restored cluster.
- That no handover is needless (144), and `cairn undo` while nodes fail or others write (112).
- Nodes that return from their checkpoints after the bucket has lost objects (95), damaged objects, clones and copies of a bucket, and `--time` (77).
- Revoked certificates, hostile callers, a change of the encryption key, a live import, single nodes, `--trust-disks`, and the plans `more`, `zones`, `guests`, `encryption`, `full` and `fast`.
- On the last build: `-race`, five voters, nodes on one core, test/power-cuts, and the plans `strain` and `succession`.
