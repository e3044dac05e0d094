# Two packages split, and a search for duplicates and dead code

## The problem

`archive` held the formats, a running node's chores, the nodes' records and all of the operator's work. `etcdapi` held etcd's services,
the client port and the workarounds for three client libraries. So the proxy was configured with `etcdapi.Options`, of which it heeded only some.

## The split

- The operator's work went to `bootstrap`, `rebuild`, `verify`, `identity`, `revisions` and `spool`, which build on an `Archive`. The records went to `roster`, and the names to `objname`.
- The port, TLS, the accounts of clients and the JSON gateway went to `frontend`, which has options of its own. It learns who is calling through two functions.
- All that goes by a user agent went to `workarounds`.

No behaviour was meant to change, and nothing was timed. The services stay together in `etcdapi`, since they share the path of a write and the checks of access.
The proxy still imports that package, for `IsNewPut`.

## What the searches found

| search | result |
|---|---|
| `deadcode -test ./...` | Nothing. |
| `deadcode ./...` | The public packages, the fakes, and three wrappers of one line that only tests call: `requestid.Attach`, `bootstrap.Found` and `workload.New`. Each serves tests in several packages, so they stay. |
| runs of five equal lines, outside tests and imports | Eleven pairs of places. They are the cases of a decoder, the openings of commands, a test of whether a channel is closed, and the like. The longest that is logic is the loop with which two of the checker's loads keep their beat. It stays, so that the checker's workload is not touched. |
| certificates, keys, CAs and revocation lists, each saved in eleven ways | A node reads nine of each. It refuses an empty file, and one with bare carriage returns, and names the flag. |

The one duplicate that mattered shared no line. `resolve`, `undo` and `import --follow` read certificates through etcd's client, and nodes and proxies through package `certs`.
So the commands refused a certificate with a byte order mark that a node took, and an empty `--cacert` showed only as a failed handshake. They now use `certs` too.
