# Why the etcd API

**The problem.** The scheduler needs compare-and-set, ordered watches from a revision, and keys that die with
their owner. Any API would be ours to specify, to write clients for, and to convince people of.

**Options.** This was decided by argument; we built only the first.

| | for | against |
|---|---|---|
| etcd v3 | the scheduler changes an endpoint; clients exist in every language; other people's suites can judge us, and etcd itself is an oracle and a benchmark rival | we inherit its quirks, and it has no way to learn a write's outcome |
| our own | could be smaller, with request ids built in | every client and every test would be ours, and so would share our blind spots |
| both | | two sets of semantics to keep true |

The tests decided it. A store's promises are cheap to state, and tests by strangers are the best evidence
that they hold. What etcd lacks fits in gRPC metadata and one extra call (journal 22).

**What it cost.** We follow etcd 3.7.4 wherever a client could see a difference. From reading its source:

- A keys-only range has no lease ids, unless it is sorted by value.
- With a sort target and no order, the limit is applied before the sort.
- Nested compares don't see the transaction's own writes, and a nested response has an empty header.
- A new store accepts one compaction at revision 0.
- The check for duplicate keys misses open-ended deletions, so one revision can change a key twice. `Apply`,
  `Undo` and the watches have to allow for that.

**Where we don't follow.**

- etcd answers a transaction of nothing but compares from local state, which may be stale. We ask the leader.
- `RangeStream` with a sort target and no order. We first ignored the target, guessing that nobody would send
  it; the differential test did within 300 requests. Then it showed that etcd sorts each chunk and resumes after the
  last *sorted* key, so that it reported 53 keys of 41. We answer as `Range` does.
- One revision may write 47 MiB and replace 256 MiB. History stores each change with the value that it replaced,
  so deleting 4 GB at once would make a 4 GB record.

**Errors follow the client's retries.** etcd's Go client sends even a `Put` again if the server answers with
the code of a context's error while the caller's context is alive. So an unknown outcome is always
`Unavailable`. It also repeats `Grant` and `Revoke` on `Unavailable` without marking the repeat, so for those
two a passing refusal is reported as unknown.

**One port.** gRPC's `ServeHTTP` would put every call through `net/http`. We peek at a connection's first four
bytes and hand it whole to one server or the other. Peeking, unlike reading and replaying, leaves gRPC a bare
`*net.TCPConn`, which it checks for before it sets the socket's options or pools its read buffers.
