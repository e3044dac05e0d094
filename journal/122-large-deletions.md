A write of more than 2,048 keys is decided and applied beside the steps, and stays one entry. 2027-01-05. Stands.

# Large deletions

Deleting 600,000 small keys took one step of the leader, and then one of each follower. Nothing else happens during a step, not even a
heartbeat, so the followers took over.

## Making it faster was not enough

`go test ./internal/kv/store -run - -bench DeleteAll` is the leader's work alone. The machine was busy with other work.

| | by range | by lease |
|---|---|---|
| before | 383 ms, 407 MB allocated | 631 ms, 542 MB |
| slices sized beforehand; previous versions taken from the tree's edit, not looked up | 195 ms, 165 MB | 444 ms, 324 MB |

We kept that, for the garbage. But an entry can hold three times as many keys, and a slower machine takes longer still.

Two other ways were not built. Several entries would take several revisions, and a deletion must be atomic. An entry that names only
the range would be small, but older builds could not apply it, and history and watchers need every key anyway.

## Beside the steps

States are immutable, so the work can run on another goroutine, and a later step takes its result if the log has not moved. The leader
knows beforehand which writes are large, since its trees count a range or a lease's keys without visiting them. A follower keeps a large
entry, and those behind it, out of its log until the state after it is ready, and goes on answering heartbeats.

`go test ./test/e2e -v -run ALargeDeletion -scale 30` reads from every node while the keys go. One run of each build:

| 600,000 keys | slowest read before | changes of leader | slowest read after | changes of leader |
|---|---|---|---|---|
| range | 1,369 ms | 2 | 41 ms | 0 |
| revocation | 847 ms | 0 | 31 ms | 0 |
| expiry | 787 ms | 2 | 136 ms | 0 |

Other writes still wait for the deletion, since they take later revisions. Letting them pass would mean deciding it again.

The key leases' clock keeps running meanwhile. Stopping it looked simpler, but a client that sent large compares one after another could
then keep every lease alive. Instead renewals wait, and go before any expiry when the job ends.

In the simulation two seeds in three put the threshold at one or three keys, so that this path meets every fault.

A node that has just won a takeover, or has just restored, still applies the entries that it lacked inside a step.
