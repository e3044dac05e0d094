# 601. A node inside another program

Decision: Package `embed` calls the same `node.Run` as `cairn serve`. What touches the process is in `node.Host`, and is off unless the command turns it on. 2027-01-08. Stands.

## The problem

A node could run only as `cairn serve`. It set the collector, GOMAXPROCS and huge pages, and by importing `net/http/pprof` it added the profiles to `http.DefaultServeMux` of whoever linked it.
Nothing told a caller that it was ready, or which ports it had been given.

## Options

| question | an earlier port, which never landed | now |
|---|---|---|
| How is the node started? | `node.Run` was rebuilt as `Start`, and the command went through `embed`. | `Run` stays, with two callbacks. The defaults are in `node.DefaultConfig`, which both use. |
| The bucket | A `bucket.Bucket`, so that a test could use one in memory. | A URL. A cluster's identity needs one, and [a node with no bucket](600-a-first-run.md) serves tests as well. |
| The configuration | Every flag, in nested structs. | The flags that a program is likely to need, in one struct. The rest follow from `MemoryBytes`. |
| Metrics | In the caller's registry, if it gave one. | Only on the HTTP port. |

Two choices carry over. `Start` returns before the node is ready, since a restore can take minutes. `Kill` exists because `Close` hands over, and so tests no failover.

## What it costs

`go test ./embed -run '^$' -bench StartAndClose` gave 270 ms for a new node's start, readiness and clean stop, on a busy machine. An embedded node was not measured under load.
