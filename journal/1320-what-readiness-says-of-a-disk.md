# What readiness says of a node's disk

`/readyz` promises that it is safe to restart the next node. It did not look at the checkpoint, so all nodes could be ready while the bucket had the only lasting copy of the keys
([unshown-N2](bugs/bug-unshown-N2-ready-nodes-had-no-checkpoint.md), K18). The only sign was one line in the log.

## The choice

A disk can fail to be a second copy in two ways, and they need different answers.

| the disk | `/readyz` | what else |
|---|---|---|
| has no checkpoint *yet*: after a restore, a gap or damage | fails until the base is synced | |
| *cannot* keep the checkpoint or all the values: it is full, failing, too slow or silent for 15 s | succeeds | trouble of the kind `local_copy`, so the status, the log and `CairnTrouble` show it |

In both cases the node no longer tells a stopping peer that it has everything. That peer then reads the bucket before it exits with 0.

**Weighed.**

- To fail `/readyz` in the second case too. The way out of a small disk is to replace the nodes one at a time, which is just what that would forbid.
- A gauge and an alert of its own. `cairn_trouble` and its alert already do that.
- To wait also until the bucket has reached the first base, before which a restart cannot use it. That is a flush interval at most, but a follower cannot ask for a flush, and the interval may be hours. A stop of the next node flushes anyway.

## The keys come before new values

The checkpoint left 256 MiB free, and the value cache grows until 192 MiB are. So every disk that was too small for the values also lost its checkpoint, though the keys are a hundredth of the bytes and nothing starts without them.
The checkpoint now leaves 144 MiB, a little over the log's headroom. While a backlog is on the disk it gives way as before.

## Reading back

A running node reads its checkpoint with the code of a restart, after it has dropped the file from the kernel's cache. That is one file at a time, at 1 MiB a second, with 30 s between passes. Damage begins a new line, as a vanished file does.
To read each file as it is written would double the disk's work at high rates, where a base lives for ten seconds, and would not find later rot.

## Cost

A node that has restored from the bucket is ready later by the time that its base takes: [920](920-a-checkpoint-on-each-disk.md) measured 0.2 s for 600,000 keys. It serves as early as before. A restart with a sound checkpoint waits for one step of the keeper at most.
An idle node reads up to 1 MiB a second from its disk.
