# Kubernetes, old data and installs, on 23bb854d

Everything ran on one machine, on cores that other tests kept busy. So the counts hold, and the times are not benchmarks.

## A Kubernetes control plane

Two API servers, a scheduler and a controller manager of 1.34 ran on three nodes, with mutual TLS. A driver played 100 machines with 1,000 pods, and replaced ten pods a second.
The emulator took 50 to 300 ms and failed one request in a hundred. Each cell has the driver's failed calls, of all that it made. The first runs were on d8e9078c, before the last changes.

| fault | direct, first | direct, 23bb854d | proxy and `--succession auto`, first | the same, 23bb854d |
|---|---|---|---|---|
| none | 0 of 3,167 | 0 of 3,131 | 0 of 3,145 | 0 of 3,164 |
| the leader is killed | 1 of 1,819 | 1 of 1,875 | 0 of 1,871 | 0 of 1,970 |
| a rolling restart | 0 of 3,253 | 0 of 3,304 | | 0 of 2,511 |
| the leader is paused for 20 s | **341** of 4,494 | **322** of 4,496 | 0 of 2,692 | 0 of 2,696 |
| a follower is paused for 20 s | **285** of 4,704 | | 0 of 2,676 | 0 of 2,534 |
| the bucket is out for 60 s | 0 of 6,929 | 0 of 7,037 | | |
| the same, and the leader is killed | **3,005** of 8,733 | | 0 of 7,012 | 0 of 7,169 |
| a compaction; a snapshot | see below | 0; 0 | 0; 0 | 0; 0 |
| a third API server starts | 0 of 1,708 | 0 of 867 | | |

The bold figures are known limits, and each also cost a controller its election. etcd's own client keeps calling a paused node, and without succession a takeover needs the bucket: writes stopped for 47 s, and the API servers listed again.
After no other fault did a cache list again or an election get lost. On 23bb854d the longest gap in writes after a kill was 0.69 s direct and 0.44 s behind the proxy.

The first direct run ended with an error at its compaction, which came last: the API server had already compacted past that revision. The later runs compact first.

## What earlier releases stored

All of test/upgrade passed. It opens 13 directories that f87f8f7, 13136ef0 and 89b83890 or their neighbours left, and restores the five backups among them. f87f8f7 had no `cairn backup`. We added these by hand:

| check | result |
|---|---|
| `cairn restore` from each of the 13 buckets, before a new node had touched it | the same keys |
| a new backup of each such bucket, and a restore of that | the same keys |
| a restore of each old backup with no `--revision` | the same keys |
| `etcdctl snapshot save` on each of the three releases, and `cairn import` | the same keys, revisions and leases of keys |

`cairn backup` exited with a warning that it may lack confirmed writes for all eight buckets that did lack some, and for two that did not, since the emulator's endpoint was new to them.
A trial on 24246b86 took that warning for a failure, and passed once it expected it. The trial also showed that `-record` can no longer make a fixture of those releases, since package `client` refuses their nodes.

## Installs

The release built, and its checksums held. The deb's files, the Linux archive and `go install` from a `file://` git URL each ran `cairn dev` outside the checkout.
In each, two compare-and-sets succeeded, a stale one failed, and a watcher saw exactly those changes, through three nodes. The same passed on 24246b86. The deb was unpacked, and not installed by dpkg or run by systemd.

## The last changes to large writes

[Those changes](../1152-large-writes-and-slow-calls.md) leave previous values of over 512 KiB out of chunks, and delete ranges in a new way. Someone who had not written them ran these on real processes.

- **Previous values.** About 190 puts and deletions had values on both sides of that size, and three chunks in four left some out. Watches with `prev_kv` and reads of the past were right on a warm node, after every disk was emptied, on a light node and on a read-only one.
  So they were after a compaction had let the first chunks be deleted, and so were four restores from a backup and an undo. All of that ran with and without encryption. A replay after `--retention` had raised the floor was right too.
- **Lost chunks,** with every disk emptied. No event was wrong or skipped: a replay that needed a lost chunk ended with `DataLoss`. **That now includes a replay with `prev_kv` that starts after the lost chunk,** if it needs a long value that was written there.
- **Deleting ranges.** Two seeded runs on 60,000 keys went to Cairn and to etcd, with leases, transactions and `prev_kv`. Cairn's leader was killed twice, and all its disks emptied once. All 372 answers were the same, among them replays of about 587,000 events.

The first check failed twice by its own fault before it passed: it asked a read-only node for a linearizable read, and then asked a backup for a revision from before that began.
