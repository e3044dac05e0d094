# known-X10: Nodes served an exact clone of the store

**Found by** an earlier test of `cairn adopt` ([471](../471-adopting-closes-the-original.md)), and shown again with real processes by an independent recorder.

**How it showed.** A snapshot of the store's disks keeps every name and time. Nodes served it beside the original, and both confirmed a put at one revision.

**Cause.** The identity left out the endpoint, since nodes may reach one bucket by several.

**Fix.** It lists the endpoints, as each SDK has resolved them. A node at another one waits until it sees a leader put the head there, and then adds it.
In a clone nobody leads, so nobody is ever let in. Until the first takeover under an identity any endpoint is added, because `cairn init` may run elsewhere, and a takeover after a crash may need every node.

**Weighed.** A node could write by the new endpoint and read by a listed one. But then whoever writes the bucket chooses where a node sends signed requests. `cairn adopt --from` makes that test with URLs that the operator gives.

**Cost.** A node's first start at a new endpoint takes up to a third of a lease longer. If there is no leader it takes `cairn adopt`.

**Still open: the very same URL.** In one run the cluster stops, and a node starts on its store. In the other the cluster stops, the store is cloned, and the name leads that node to the clone.
The node has the same flags and disk in both, and gets the same answer to every request. It must serve in the first, so it does in the second.
`TestANodeDoesNotServeAnExactCloneAtTheVerySameURL` in test/e2e is marked. A clone that comes with the disks of nodes that had not stopped is [let in too](bug-moves-7-a-node-waits-while-it-is-needed.md).
So is [a replica that is kept up to date](bug-moves-6-a-live-replica.md), which could be told.

**Tests.** `TestANodeDoesNotServeACloneThatHasKeptTheNamesAndTheTimes` in test/e2e, which was marked, and those of endpoints_test.go in internal/storage/archive/identity.

## Why no program can notice

**The claim.** No program can keep nodes off an exact clone that they reach by the very same URL, and also restart a cluster unattended. A clone is exact if it answers every request as the original would have at the moment of cloning.

Take a cluster whose nodes have all stopped. Let S be its store, and D the nodes' disks and flags.

- **Run A.** The nodes start on D. The URL leads to S. Nothing else runs.
- **Run B.** S is cloned to S', and D to D'. Two networks that exchange no packet each have one pair, under the same names and addresses. Nodes start in both.

A process learns of the world only by its flags, its disk, its clocks, its random numbers, the store's answers and its peers' and clients' messages. Give the second network of B the clocks, random numbers, clients and scheduling of A.
Its first inputs equal A's, since D' = D and S' answers as S. If all inputs so far are equal then so are all outputs, and so the next inputs, since nothing outside that network sends it anything. By induction its processes do just what A's do. The same holds for the first network.
In A the nodes must serve: that is a restart after a power cut, with nothing lost and nobody at hand. So in B both networks serve, and each confirms its own write at the next revision.
Nothing that is added to a format helps, since it is cloned too. Nor does a fingerprint of the machine: in A the nodes may come back on other machines, as pods do.

**A store that is replicated both ways** is no different. Let a leader be cut off from its peers just as the replication stalls. Its side sees the run in which one store is sound and the other nodes have died, and the other side the run in which the leader has died.
Without voters the first must go on by itself, and the second must take over. Such a store has no atomic conditional put, which Cairn assumes.

**What the operator must avoid.** Never run nodes both on a store and on a snapshot of its disks, or on two sides of a replicated one. Run `cairn adopt` on a clone before any node starts there, and use `cairn restore` for a drill.

**What the proof does not cover.** In these two cases the runs look alike too, but a refusal would be safe in both, so serving is a choice.

- A clone at a *new* endpoint, with clones of the disks of nodes that had not stopped. It looks like a crash after which the store has a new address. The refusal was built, and [cost ten confirmed writes](bug-moves-7-a-node-waits-while-it-is-needed.md), since a recovery gave the waiting node up.
- A `file://` directory that was copied with its times, and is served at the same path on another machine. Its files can be [told from the originals](bug-moves-10-a-closed-original-in-use.md). But a node that refused it would also refuse its own directory on any file system that does not keep inode numbers across mounts.

## The two clones that are not exact

**A copied directory is told since.** The identity has the time at which its anchor's file was created. A rename, a `chown` and another device number keep that time, and `cp -a`, `rsync` and `tar` on Linux do not.
So nothing rests on inode numbers. If either time is unknown, the directory passes as before. That leaves file systems that do not say, tools on macOS that copy the time, and a directory in which only an earlier release has run.
The cost is one `cairn adopt --assume-no-original` for a single node's directory that is put back from an archive. `TestACopyOfADirectoryIsToldThoughItHasTheSamePathAndTimes` checks it, and a real node did so on loop devices.

**The new endpoint with crashed nodes' disks was tried again, and stays open.** [The patch](bug-known-X10-waiting-at-a-new-endpoint.patch) makes such a node wait, and has `cairn recover` refuse while any node has applied, which is aimed at the loss that ended the first attempt.
With it `TestNodesThatHaveCrashedDoNotServeACloneAtANewEndpoint` passes, and `TestNodesWhoseStoreHasLostItsAddressGoOnAtANewOneWithoutAnOperator` fails, since nobody is left to let the nodes in.
A store that loses its address leaves its nodes no way to stop cleanly, and the manual promises that they go on at the new one. The way out would be `cairn adopt --assume-no-original`, with a restart of every proxy and of each program that uses package `client`.
Both tests are in test/recovery, and the first is marked. The nodes get the same inputs in both, so only one can pass.

## Second reading

**The proof holds: no program can keep nodes from serving an exact clone at the very same URL, and also restart unattended.**

| attempt to refute it | why it fails |
|---|---|
| Ask a third party, such as a second bucket. | Cairn has none. One that is cloned too is part of S, and one that cannot be reached must not stop a restart. |
| Write something random before serving, and read it back. | Each side reads its own. |
| Dial the addresses in the records. | In run B they lead to that side's own nodes, and in run A they may all be dead. |
| Use the store's version ids, or its certificate. | An exact clone has the same. |
| The marked test starts an empty node, and the proof clones the disks. | A cluster must also start from its bucket alone, so the proof goes through with D empty. |

Its reach is narrower than its heading.

- It shows that both sides must *serve*, and assumes that nothing reaches both. A proxy or package `client` that has addresses of both is outside it, and could in principle see two leaders of one cluster. A stock client could not.
- It covers only a clone at an endpoint that the cluster has used. Clones at a new endpoint are open bugs: the one above, and one that was taken before any node had led under its identity, as just after `cairn restore`. Such an identity takes any endpoint.
- For a store that is replicated both ways, the argument is given only for a cluster without voters. With voters it rests on the assumption of an atomic conditional put, which such a store breaks.
