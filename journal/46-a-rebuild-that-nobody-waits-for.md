# A rebuild that nobody waits for

While an empty node loaded 3.4 GB, confirm p99 for the whole cluster was 3.2 s. The node listened at once, so clients
came back to it, and their writes waited there for a state or for their own timeout.

    go run ./bench storm --history 3m --parts storm,rebuild

It could leave connections unanswered, or hang up. gRPC's balancer copes with either, but a client that has one
connection to each node, or speaks HTTP, moves on only if it fails. So the node hangs up.

A node has no state until a leader tells it what is committed. If there can be no leader, hanging up would hide the
reason from `etcdctl`, so the first version let clients in after three seconds without one (c928dbb). p99 was 2.3 s:
a node that is restoring has no leader either. It now opens early only if it can say what a takeover lacks. p99 was
then 10 and 6.5 ms, in two runs.

## Speed

[32](32-restore-speed.md) found the one goroutine that applies entries to be the limit. We tried applying 256 MB at a
time, keeping only each key's last change. Load average 20 to 24, one run each:

    GOGC=25 GOMAXPROCS=8 go test ./bench/archive -run - -bench Restore -benchtime 1x

| | downloading | loading the snapshot | replaying chunks | of which applying, CPU |
|---|---|---|---|---|
| a chunk at a time | 1.5 s | 2.3 s | 5.9 s | 5.3 s |
| 256 MB at a time | 1.5 s | 2.5 s | 4.8 s | 2.8 s |

Applying was halved, and the whole gained a tenth, so something else is close behind. Twice the download is 3 s, of
which the snapshot alone takes most. It was forty lines, and was not committed.
