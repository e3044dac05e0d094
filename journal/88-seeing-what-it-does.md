# Seeing what it does

No two designs were raced here. These are the choices, and what checking them showed.

**A write pays for one histogram.** Everything else is read at a scrape, from the view that the node already publishes
every 50 ms, so no scrape takes the replica's turn. With its two clock readings the histogram costs 125 ns on one core,
and 153 ns with eight doing nothing else, on a busy machine:

    go test ./internal/server/admin -run - -bench Observe -cpu 1,8

**How `cairn status` learns of the nodes.** The bucket knows who leads and votes, but not who is alive or behind.

- Lag in the head, or in node records: it would be seconds old, cost puts, and put operators' data in the one object
  that safety rests on.
- etcd's `Status` call: the address was already in the records, but it needs a client's certificate and password.
- Chosen: each record also names the node's HTTP port, which serves a small report. The page uses the same code, so any
  node shows the whole cluster and the browser needs to reach only that one. The price is that this port must be
  reachable; if the leader's is not, the table has roles and lags missing, and the bucket's half only.

The default port is on loopback, so a record can send the asker to *its own* node. A report counts only if its name and
cluster are those that were asked for.

**Lag is the leader's count**, not the difference between two nodes' reports. Those are taken at different moments, and at
3,000 writes a second a millisecond between them is three revisions of lag that is not there.

**The page keeps its own history**, from when it was opened. A ring in the node would show the minute before, but it is
lost with the very node whose death is of interest, and Prometheus has that job. It has no libraries and no build step.
Its test drives Chromium over the DevTools pipe, in about a hundred lines.

**`/readyz` is not for routing.** It answers "may I restart the next node?", so it is false everywhere during a failover,
when every node is in fact holding requests for its clients. The Kubernetes service therefore publishes addresses that
are not ready, and readiness steers only rolling updates and evictions. The protocol's own notion of ready was true of
a node whose disk had just failed; `/readyz` is not.

**The log said "no leader"** at every start and up to three times in a clean stop. It now says "lost the leader", and only
when this process had one and is not itself stopping. A node that finds none at start warns after three seconds.

**What the checks caught.** The test that every metric named in the guide exists found one that was absent until the
first snapshot. The house rules found a dead link, and
that the architecture's table had `recovery` and `emulator` below packages that they import.
