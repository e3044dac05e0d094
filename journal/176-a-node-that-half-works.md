Decision: a client probes a node only while it needs something from it, and each node checks its own freshness for all its clients. 2027-01-05. Stands.

# A node that half works

## The problem

Any byte from a node [counted as a sign of life](141-told-by-a-survivor.md). So a node that could not hear its client, a follower that was far behind and
a proxy that had lost its cluster were all kept for good. A leader that was cut off from its peers cost four times what a dead one did.

    go test ./test/faults -run NONE -bench LeavingANode -benchtime 1x -count 5

That gives the longest delay of any put, read or event through the proxy, in the 15 s after the fault. The last row is through package `client`
and two proxies. These are the least and the most of five runs, with the disks in memory, on a 32-core machine that was busy with other work. No call failed.

| fault | before (6f1ced9) | after |
|---|---|---|
| the leader is paused, as a dead machine is | 0.37 to 0.71 s | 0.33 to 0.55 s |
| the leader is cut off from its peers | 1.57 to 1.87 s | 0.36 to 0.60 s |
| a follower is cut off from its peers | 0.47 to 0.49 s | 0.46 to 0.50 s |
| a relay holds all that is sent to a node | the whole 15 s | 2.1 to 2.2 s |
| a relay holds it from the first full packet on | the whole 15 s | 2.0 to 2.1 s |
| a follower gets a tenth of the bytes that it needs | 11.5 to 13.1 s, and growing | 2.6 to 3.3 s |
| a proxy loses every node | the whole 15 s | 2.3 to 2.4 s |

## Who asks

The question is whether a request sent now is answered, with fresh data. The plain way is for every client to make a linearizable read every two
seconds. We did not build that, since a cheaper probe at that rate had [already cost](141-told-by-a-survivor.md) 1.16 cores for 12,000 idle clients. So the question has two halves.

- **Fresh data** is the same for all of a node's clients. The node makes one linearizable read twice a second, and tells them if it takes two seconds.
- **An answer** matters only to a client that needs one. It probes when it finds a request unanswered, or has read enough to need flow control's
  credit. One that waits for nothing still relies on heartbeats. A probe now ends only with its answer.

With 12,000 idle clients the nodes took 0.38 cores before and 0.37 after, in one run each of `go run ./bench idle --duration 32s`.

A probe can wait for seconds behind a large message on a slow link, and leaving then would only start that message again elsewhere. So the client goes
on waiting while other calls are answered, while the node says that a request is arriving, or while many bytes arrive that are not events. Without that,
a put of 1 MB at 200 KB/s left four nodes and took 15 s in place of 5. The node's word replaces the early credit of [140](140-one-failover-with-two-faces.md), which a client could not tell from other bytes.

We considered a count of the bytes received in each heartbeat. The client would have had to parse HTTP/2 beside gRPC, and a heartbeat that had been
queued would have looked like one from a deaf node.

A node that loses only full packets would pass every check on a new connection, and be dealt new callers. So the first request on a connection is padded to 1,500 bytes.

## Our wrong guesses

We took the cut-off leader's cost to be clients leaving the followers, which have no leader for a moment, for the old leader, which still says that it
is ready. That did happen, and nodes that are in the majority now get 1.5 s to find a leader. But with that mended the delay was still 1.6 to 1.7 s. The logs showed a
successor that served 90 ms after the loss, and called itself ready only 1.2 s later, when it had settled its voters. Until then no node had a view for the
old leader to be behind. A node that has once caught up is now ready for clients whenever it has a leader.

We first gave the node's read 2.5 s, expecting clients to leave within 3.2 s. One run took 4.5 s. One read can only just succeed before the next fails, so the bound is twice the timeout.

## What is left

A client whose slow link is full of events for over a second leaves its node, and goes on elsewhere with longer timeouts. If a path loses only packets of
over 1,500 bytes, the node is admitted again, each return counts as a mistake, and the timeouts grew past five seconds, until [J19](bugs/bug-J19-a-path-that-loses-large-answers.md). A node's read does not show whether its watchers lag.
