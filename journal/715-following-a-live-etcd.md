# Following a running etcd

**Problem.** Moving a control plane of 30,000 pods by a snapshot file froze its writes for 13 to 16 s. Both controllers exited, and all 112 watch caches
listed again. At 4 GB the import alone takes 24 s. Wanted: a pause of at most 2 s at 600,000 keys, 4 GB and 3,000 writes a second, and watchers that go on.

## How revisions reach the nodes

| option | what the nodes need | the pause | |
|---|---|---|---|
| The command writes chunks, and nodes start after the switch | nothing | a restore: 4.5 s at 30,000 pods, 18 s at 4 GB | too slow |
| The same, with nodes that read the bucket and then become members | a change of role in a running node | a chunk, a head, a poll, a takeover and voters joining: five or more trips to the bucket in a row, each 50 to 300 ms | not built: near the limit, and at the bucket's mercy |
| The leader watches etcd itself | etcd's client, its credentials and its failures, in every node | one commit | not built: the most mechanism |
| The command sends ordinary transactions | a way to keep others out | one commit | not built: a revision may delete more keys than a transaction can name, and a put may name a lease that has gone since. Order would allow only one in flight |
| **The command sends batches of revisions, as one new kind of command** | that command, one effect, and a check as a call is admitted | one commit | built |

The command is conditional on the store's revision, so it needs no request id, no order among its copies, and no state in the importer.
The leader decides it again and again, one entry each time, until it yields nothing. The protocol and the path of a transaction are untouched.

Clients are kept out where calls are admitted, and not by the leader. That is enough, because only a seed starts an import: a node that has seen
the switch committed is right for good, and one that has not asks the leader before it refuses.

## What etcd does not tell

- **Leases** have no watch. Polling them would race with the keys that name them, and the copies would have to be kept from expiring. So the store has
  none until the switch, and etcd's expiries arrive as deletions. They are read behind the fence, one call each, and that is nearly all of the pause.
  Reading their TTLs beforehand would shorten it, but would miss an id that is granted again with another TTL. At ten times the leases it would be needed.
  A state from before the switch has keys that could never expire, so it can be neither restored nor saved.
- **Passwords' hashes** are only in snapshots. `AuthStatus` shows that users have changed, and the command then takes another snapshot. etcd 3.4 lacks that call, and is refused.
- **History.** The first plan was to start at the snapshot's revision. But a quiet watcher resumes from its last event, which may be long before. So the
  seed is etcd's state at its compaction, and the rest of the file becomes chunks. A watch may start at the compaction itself, so that revision is an entry too.

## Stopping etcd

| option | |
|---|---|
| Ask the operator to stop the clients | leases still expire, and nothing is sure |
| Take the users' rights away | needs authentication, and spares root and expiries |
| Stop etcd's processes | the last revisions can then not be read |
| The alarm `NOSPACE` | lets deletions and revocations through |
| **The alarm `CORRUPT`** | refuses all of them, goes through etcd's log, outlasts restarts, and leaves reads and watches working |

Alarms are kept by member id, and etcd takes any id. Each attempt draws its own, so one that gives up cannot lift the fence of one that has switched.
The alarm stops neither reads, renewals nor changes to users. So the guide says to stop etcd at once, and leases get 10 s more.

## Making sure that both hold the same

The two hash differently, and comparing 4 GB takes far longer than the pause may. So every key is compared at one revision while etcd serves. From there the
leader checks that no revision is missing and that each put's version and create revision follow from its own keys. Behind the fence it checks the revision,
the number of keys, and that each key's lease exists.

## Catching up without stalling etcd

For a watcher that is behind, etcd holds its store's lock, reads *all* that the watcher lacks, and sends 1,000 revisions of it. So the command starts
to watch before it asks for the snapshot, and keeps what arrives in memory. After an interruption it opens a watch for each 1,000 revisions, since one pass serves them all.

| after 30 s away, at 3,000 writes of 3.3 KB a second; one run each | |
|---|---|
| one watch | never caught up: 93,000 revisions behind, and 113,000 two minutes later |
| a watch for each 1,000 | caught up in 10 s; the longest pause of etcd's writes was 0.94 s |

That pause should grow with what was missed, so a long interruption at full load can cost more than the switch does.

## Figures

On a busy machine, with one member of etcd, one watcher, 12,000 leases and 2,850 to 2,990 writes a second. The files were in memory. One run each.

| | until the nodes follow | comparing | longest pause before the switch | across it |
|---|---|---|---|---|
| 600,000 keys of 6.7 KB; 32 cores, at a load average of 110 | 57 s | under 29 s | 0.11 s | 0.61 s |
| 600,000 keys of 800 bytes; four cores | 58 s | 30 s | 0.43 s | 1.15 s |
| 20,000 keys of 3.3 KB; four cores | 19 s | 0.6 s | see above | 0.75 s |

With 425 keys and two leases the switch took 7 ms. It reads no value but those of the last revisions.

Under a real control plane, with `cairn proxy` started on etcd's address, the API server's writes paused for 1.05 to 1.32 s in six runs.
That fits gRPC's wait of a second before it connects again.

The tests also pass against etcd 3.5.21 and 3.6.4, which CI does not run.
