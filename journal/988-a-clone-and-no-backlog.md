# A clone, and a node with no backlog

2027-01-10. [986](986-a-clones-leader-as-a-peer.md) left two gaps that were known only from reading. This page tries them, and gives a second reading of that change.

## The first gap was real, and is closed

Three nodes confirmed a write and flushed it. Their endpoint then led to an exact clone from before that write, which had a later epoch and a longer log. They followed the clone's leader, whose history lacked the write.

`refuseStranger` compared histories only for a node that had committed beyond its own head's tip. Now any other node looks for that tip in the stranger's history.

| the head | what the check adds |
|---|---|
| Its holder is a connected peer, as in an ordinary failover. | Nothing. The function has returned before. |
| It is older than the known one, or from a recovery. | Nothing, likewise. |
| Its tip is the known one, as after a bid. | Nothing. |
| Its holder is a stranger, and it has got further. | Reads of at most the index and the chunk that hold the known tip. If those are gone or damaged, one more read of the head, which is then taken. |

An honest successor's history has every tip that a head has named, and only another entry at that index refuses it.

`TestNodesWhoseBucketHasAllTheirWritesRefuseACloneThatLacksSome` in test/recovery failed first, with "n0 has followed the copy's leader". It adds a story to `visitACopy`, and leaves the others as they were.
`TestANodeWithNoBacklogTakesOnlyAHeadThatGoesOnFromItsOwn` in internal/node failed first for the clone, and guards two honest successors.

## The second gap did not show

Three nodes with a backlog were led to a clone that was behind, and halted. Twenty clients then wrote to the clone's only node.

- When they began a second later, the clone overtook before its node had connected. It was turned away, in both runs.
- When they began seven seconds later, its node had already learned of the later head. It had halted too, so the clone never overtook. That was one run.

Nothing was lost in those runs. By reading, the gap stays open if the clone overtakes after its node is let in and before that node halts, or if that node's record tells of the cluster's own leader. A backlog could then be dropped.
No fix was tried: 986 says why a leader's Appends are not screened. A clone also passes if it has dropped or damaged the history around the node's position, since an honest bucket can look the same.

## Honest nodes still join

These are seconds from a node's start until it was ready, under writes. Each range covers five starts on a loaded machine: a new node, a restarted follower, a new node as the leader is killed, that leader, and a leader that is killed and started at once. No write was lost.

| the bucket | before 986 | with 986 | with this change too |
|---|---|---|---|
| 5 to 20 ms | 0.3 to 0.4 | 0.4 to 0.6 | 0.4 to 0.6 |
| 200 to 400 ms | 3.5 to 5.6 | 4.3 to 5.4 | 4.0 to 5.3 |
| fails one request in five | 0.4 to 0.6 | 0.5 to 0.7, but only the first three nodes' requests failed | 0.5 to 1.2 |

In the last row one node logged two refusals of an honest peer, with 986 alone, and that peer was still ready within the range.

## The second reading of `visitACopy`

The change of 986 is sound, and makes no story less strict. It adds one way to fail, and alters no limit, write or wait of the older stories.
The delay is zero for them, and is set before the atomic store that publishes the copy, so it is no data race. The wider match on "cloned" takes in only the new story.

It has one blind spot. A node's log is searched for the copy's leader only until that node has complained, so one that follows later is caught only by `requireAllKept`.
