# The outage lease

Decision: while the head names voters, a live quorum goes on committing for `--outage-lease` after the last put of the head. The default is six hours. Everything else keeps the short lease. 2027-01-08.

## The problem

Writes stopped 15 s into an outage of the bucket, although every node was healthy. Under real Kubernetes, two minutes without the bucket failed 17,373 requests and both controllers' elections.
With `--lease 5m` none failed. Object stores do go down for hours, and etcd would not notice.

A branch that never landed (58e2cc4, its pages 320, 321, 325 and 342) had an outage lease that was off by default. This is a port of it, on by default, with two more rules.

## The options

| option | why not, or why |
|---|---|
| Raise `--lease` | Without voters a dead leader then costs the whole lease, and every recovery waits for it. |
| No limit while there are voters | It is safe against every takeover. But `cairn recover` could never know that the old quorum has stopped. |
| **A second, longer lease that covers only commits by a quorum** | One predicate, and no new message. |

It is one of the cluster's settings, and not the leader's own flag as `--lease` is. Otherwise one node with the default would undo an operator's 0.

## Why it is safe

1. **Against a takeover.** From a head with voters, an epoch is closed by seals, by its leader's stopping, or by restarted nodes' answers. None of those rules looks at a clock.
2. **Against bucket mode.** The one rule that waits for time needs a head without voters. From before a leader sends such a head, the empty set is in force, and that has no quorum.
3. **Uploads and deletes** are behind the write fence, which still ends with the short lease.
4. **Against `cairn recover`.** It used to rely on a lapsed leader committing nothing.
   - Nodes that are paused, given up, and woken without the bucket would confirm writes for six hours, and then drop them. So a leader that has heard no quorum for a whole short lease
     forfeits the outage lease until a later put lands. Every recovery takes longer than that. A read of the head would not do, since the recovery may not have put its own yet.
   - Nodes that are only cut off have no such gap. So the command waits out the outage lease, unless the leader, or enough voters to break every quorum, have sealed and saved their logs.
     `--assume-stopped` skips the wait, and the plan says what that risks. We thought of letting `--give-up` say as much. But an operator who gives up a zone that is out of reach does not know that it is off.

`test/model/outage` searches these rules, and finds a fault when any of seven is broken.

## What else had to change

- The outage lease counts only while a quorum is live. Otherwise a leader that had lost its followers would expire every key lease.
- The voters stay as they are on a lapsed lease. No change could land, and one in force would need a quorum of its own.
- One seal does not depose the leader while its puts fail. That would end the cluster's service, to win back one follower.
- A follower must land ten puts in a row, and not three, before a leader that still takes writes hands over to it.
- A leader whose voters were late to sync the last head now commits it, so reads go on. That was F5, which is left only with `--outage-lease 0`.

## Not ported

A node could restart in an outage, from a local snapshot, and serve without a vote. That put a private key on the disk, took a new kind of file, and brought no vote back. A node that restarts waits for the bucket.

## What is left

- A leader that dies in an outage cannot be replaced.
- A quorum that is away for over 15 s in an outage ends the writes until the bucket is back. That is the price of rule 4.
- A node that a recovery has superseded says so, but does not keep its backlog. No tool could bring those writes back into the new history. ([500](500-breaking-the-outage-lease.md) sets it aside.)

## Tests that changed

These assert that writes stop with the lease or at the backlog's limit. They are as they were, but run with `--outage-lease 0`: both `TestWithoutTheBucketWritesStop…` in `test/faults`, *bucket-outage* and *bucket-long-outage* in `test/promises`,
`TestEverythingNamesABucketThatRefusesWritesAndReadersStayInService`, and in the simulation F5's story, F122's seed, `TestALargerQuorumLosesNoWriteWhileItsPutIsInDoubt`, `TestWithoutTheBucketWritesStopAndReadsGoOn`, `TestAnAcknowledgementAfterTheLeaseCommitsNothing`, `TestAFollowerOffersItsOldestWritesFirstAfterAnOutage` and `TestNoReadLacksWhatAReadOnlyNodeShowsOfAHeadThatIsNotAnnounced`. Tests that give up a quorum say `--assume-stopped`.
