*From a branch that never landed. Not ported yet: package `embed` is still wanted.*

# A node inside another program

Decision: package `embed` starts a node that changes nothing in its process, and `cairn serve` adds the process's tuning from outside it. 2027-01-05. Stands.

## The problem

A node could run only as `cairn serve`. Reading `internal/node` for what it did beyond its own sockets and files, we found:

| what | where it is now |
|---|---|
| It set GOMAXPROCS, GOGC and the memory limit. | `cmd/cairn` runs `gctuner` beside the node, and reads `Node.MappedBytes`. |
| It reserved up to 64 GiB of address space for [huge pages](265-what-a-write-costs-in-wake-ups.md). | That was part of `gctuner`, and moved with it. |
| It started [a second process](09-the-deathwatch.md). | `cmd/cairn` starts it, and wraps the node's listeners through two fields of the configuration. |
| It imported `net/http/pprof`, which adds the profiles to `http.DefaultServeMux` of whoever links it. | `cmd/cairn` imports it, and passes a handler. |
| It took the machine's memory for its own. | The default is 1 GiB. The command passes the machine's. |
| It warned of a large restore by the size of the process's heap. | It subtracts the heap that the process had at the start. A host that grows during a restore can still cause a false warning. |

It also took only an S3 URL, and nothing told a caller that it was ready, or which ports it had been given.

## Choices

- **`Start` returns before the node is ready.** A `Start` that blocked would be one call fewer. But a restore can take minutes, and meanwhile the command must
  tune the collector and the HTTP port must answer. So `Start` opens the ports, and `WaitReady` is a second call.
- **The configuration is a struct of plain fields**, with one for each flag. Functional options would have hidden the list from its reader, and aliases of the internal
  structs would have made every tuning constant public. The price is one function that copies the fields.
- **Five settings are pointers**, because 0 is a useful value for them: `--retention 0` means for ever. The other way was a negative number for "none", which would have turned
  a mistyped flag, refused today, into a setting.
- **`DataDir` is required.** A temporary directory by default would save a test one field. It would also let three real nodes throw away their logs without anyone having asked for that.
- **`WaitReady` polls** the status that the node already publishes, at a tenth of the time waited so far. A channel would have put a check into every step.
- **Ready does not mean warm.** `/readyz` also waits for the cache of large values, whose first pass begins 100 ms after the start. That protects a rolling restart, and no answer depends on it.
- **`Kill` exists** because `Close` hands over, and so tests no failover.

## What it costs

`go test ./embed -run '^$' -bench SingleNode -benchtime 50x`, three runs on four cores that other tests were also using:

| | ms |
|---|---|
| `Start` and `WaitReady` | 12.2, 13.4, 12.9 |
| the first put, with its connection | 3.0, 3.4, 3.4 |
| each later put | 0.62, 0.71, 0.73 |
| `Close` | 18.9, 19.2, 18.9 |

The aim was a start in under 100 ms. We expected to have to find and shorten waits, and shortened none: a new cluster's first head is released, so its first leader waits for no lease.

We did not measure an embedded node under load, or `cairn serve` before and after. The command runs the same tuner and the same second process. The tuner now starts with the node,
and no longer when the node has found its cluster.
