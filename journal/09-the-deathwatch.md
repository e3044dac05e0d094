# Half of a failover was still the kernel

## The problem

After [huge pages](04-a-leaders-death.md) we believed that a killed leader's sockets closed in 30 ms, as a small program's
had. We had never looked at a real node. Its followers' logs, in ms after `kill -9` at full size:

| | three runs |
|---|---|
| followers lose the leader | 69, 85, 95 |
| the put is sent | 77, 88, 103 |
| the successor serves | 256, 174, 167 |
| p99 of the 10 s after the kill | 195, 107, 114 |

The runtime's own tables and the first 64 MB of heap are still small pages, and freeing them comes first.

That p99 is the time until everything has caught up, less 100 ms: 1% of ten seconds. So each millisecond saved comes
straight off it, and 80 of them are most of it.

## Options

| | |
|---|---|
| Copy peers' sockets to high descriptors, which Linux closes first | Tried as a patch: 62, 79, 81 ms. It is the memory, not the thousand other sockets. |
| A process that shares the *memory*, so that the dying one has none to free | The least bookkeeping. But it needs assembly, and monitoring would count the heap twice. Not built. |
| A thread with a file table of its own, holding a spare connection to each peer | Changes the wire protocol, and does nothing for clients. Not built. |
| **A small process that holds a copy of each accepted socket** | Chosen (8dae608). |

We had dismissed the last as needing a raw `clone`. It doesn't: sockets can be passed over a Unix socket, and the signal
that Linux sends at a parent's death comes when the *thread* that started the child ends. Only the last thread frees the
memory, so that signal is nearly always early. The watcher then shuts down the peer port, the peers' streams, the client
port and the clients' streams, in that order.

Followers now lose the leader after 1-5 ms, in each of six runs, while the process itself lingers for 90-174 ms. The p99 across
the kill in three later runs on a quiet machine was 54, 28 and 46 ms; [performance.md](runs/run-2027-01-05-against-etcd.md) has the rest.
What is left is the put, and 25 ms to work off the writes that waited for it.

## What it costs, and what it doesn't do

- A second process in `ps`, with a descriptor for each connection. `--deathwatch=false` turns it off.
- Closing a socket no longer ends it, so the node shuts each down first. A paused watcher therefore delays nothing.
- It helps when the process dies. A dead machine still costs the 500 ms timeout. If both processes are killed at once,
  as by a control group, it is as before; so huge pages stay.
- Safety does not rest on it. All that it can do is break a connection.

## Watchers that resume from long ago

A client resumes from its last event, which for a quiet key may be an hour old. Such watchers joined a scan of the bucket,
and had their *new* events only when that ended. Now a new watch asks the index for its first change and starts there
(cd93610), so one that missed nothing reads nothing; a test holds it to that.

We guessed that this was why deliveries trailed the successor by up to 200 ms on a busy machine. **It made no difference
that we could measure**: after 50 s of load, the p99 was the gap less 80-85 ms, three times with it and three without. Our
workload has few watchers that quiet. It stays for the fleets that have.
