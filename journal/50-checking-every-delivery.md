# Checking every delivery while measuring it

**The problem.** A benchmark that doesn't check rewards dropping events. But 30,000 writes a second are 300,000
deliveries a second, and an hour's replay is about a hundred million. Recording each to check afterwards, as a fault
test does, would take gigabytes, and the generator shares its machine with the servers.

**What we do.** A value starts with the number of the write that made it, and the rest follows from that number and
the key. The ledger (`bench/internal/load/ledger.go`) keeps a few words for each write, among them the first revision
that anyone reported for it. Then three cheap checks make a stream exact:

1. each event is a known write, byte for byte, in the watcher's range, at that write's one revision;
2. a watcher's revisions rise, so it has no write twice;
3. it has as many events as there were writes in its range since its start.

A write also counts down the watchers that it has yet to reach, which gives the time of the last one. Nothing is
stored for a delivery. `go test ./bench/internal/load` drops, repeats, swaps and alters events behind a real gRPC
server, and each is caught.

**Considered, not built.** A hash of each watcher's stream, compared at the end, is as cheap, but can't say which
event was wrong, and doesn't give the last watcher's time. Keeping each key's version for each watcher finds a gap at
the next write of that key, where we find it only at the end, but costs ten entries for every key.

**Unknown outcomes need no request ids here**, so the same code checks etcd. A repeated compare-and-set compares the
same revision. If the first attempt committed, the repeat fails and shows either our own value or a later one; and the
later one's writer is in this process, and had to see ours first. That holds only while one generator owns the keys.

**What it doesn't prove.** Reads are checked against writes confirmed before they began, not against each other. There
are no deletions, key leases or compactions in the load. The fault tests cover those.
