# A clone's leader as a peer

2027-01-10. `TestARunningNodeKeepsABacklogThatTheHeadOfACopyHasPassed/cloned` failed once under load. Two nodes had followed the clone's leader just before they halted, and at home they refused to start, since their disks told of an epoch that only the clone had.

## Cause

A node screened each head that it read, but a head also comes in a leader's Append, and nothing screens that. A peer was let in if the bucket had its record with this node's identity, and a clone has that identity.
So once the endpoint led to a clone, the read of its head raced the connection to its leader. That leader then also counted as met, which let its head through the screen and could end a halt. v0.4.0 has the same code.

It could lose confirmed writes. With the clone's head 700 ms slow, all three nodes followed the clone's leader and stopped reporting a backlog on their disks, which their own bucket had never received.

## Options

| option | verdict |
|---|---|
| Start on a disk that tells of an unknown epoch | It treats the symptom, and comes after the backlog is gone. |
| Hold an unknown leader's Appends until the bucket confirms it | A follower that is cut off from the bucket could follow no new leader. And a true successor would be ignored just when its head has been replaced by an older one. |
| Screen the head beside the record, when a peer is let in | Chosen. The bucket has just answered, and the protocol is unchanged. |

A voter, and a peer whose record tells of the leader that this node knows, are let in as before. Any other costs a screened read of the head, once for each process.
If the head is lost or fails the record's mark, the peer is a witness of that loss and is let in, provided that a second read still finds its record. The endpoint may have led home between the first two.

## Tests

`TestANodeOfACloneIsNotLetInByItsRecord` in internal/node is deterministic. Its three refusals fail without the fix, and its four admissions guard the defence against a head that is put back.
`TestARunningNodeDoesNotFollowTheLeaderOfAClone` in test/recovery is the story with a slow head. It is still a race: without the fix, the nodes followed in one run of two.
Every story of `visitACopy` now also fails if a node follows the copy's leader. Their timing and writes are as they were.

## Left

These come from reading the code, and were not run. [988](988-a-clone-and-no-backlog.md) has since tried the first and closed the second.

- A clone's node is still let in while the clone is behind, which looks like a head that was put back, or while its record tells of this node's own leader. It stays a peer if the clone gets further later.
- The screen compares histories only for a node that has committed beyond its own head's tip. One whose bucket has all its writes can take the head of a clone that has got further.
- A clone's records still reach the protocol, so a node can stay halted at home until it is restarted (copies-7).
