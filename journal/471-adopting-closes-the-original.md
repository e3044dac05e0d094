# 471. Adopting a copy closes its original

[stores-L3](bugs/bug-stores-L3-a-closed-original-goes-on-serving.md), [N4](bugs/bug-known-N4-adopt-can-leave-two-homes.md) and [X10](bugs/bug-known-X10-an-exact-clone.md) replace these decisions.

## The problem

After a move, the guide said never to start a node on the original again. One node of three kept its old `--bucket`, which is as ordinary as a typo.
The cluster had stopped cleanly, so that node led alone. A plain client with all three endpoints put 9 of 30 writes there. With the fix, all 30 reach the moved cluster.

## Options

None was timed.

| option | verdict |
|---|---|
| Delete the original's head. | A head is never deleted, and the nodes would advise a recovery. |
| Delete its identity. | Nodes would wait, but could not say where the cluster has gone, and a second `adopt` would bring it back to life. |
| Write `moved_to` in its identity. | Chosen. The original then counts as a copy, and moving back is the same command. |
| Demand either the original's URL or a flag that gives it up. | Safer for a move between stores. But a backup that is put back has no original, and the flag would go into every runbook. |

A copy's identity names its home, so an original in the same store is found with no flag. It is closed first, so an interruption leaves no home, never two.
While `adopt` has both heads, it also refuses an original that runs, or whose tip is ahead of the copy's.

An original in another store takes `--from`, and one that takes other credentials cannot be closed. `adopt` says so. A node that starts on the original in the moment between the check and the closing is not stopped.

The [outage lease](460-the-outage-lease.md) then broke the test for "runs": three nodes without the bucket confirmed writes under a head that stood still, `adopt` closed their prefix, and a minute after the bucket
was back their leader mended it open again. So an original with voters and an outage lease must have been released, and mending leaves `moved_to` alone.

## An exact clone

A snapshot of the store's disks keeps names and times, so nothing in it differs. From a node, it is the same as a stopped cluster's bucket at a new endpoint, which must work.
The clients of v0.2.0 told many such clones by their guesses, so for them this case is now worse. Two partial designs were weighed, and not built:

- Record the endpoints in use, and admit a new one only while the head is seen to move there. A stopped cluster, and any single node, could then not change its endpoint without an operator.
- Write a probe by the new endpoint, and read it by a recorded one. That signs requests to an address that the operator has stopped giving, and a drill's network often cannot reach it.

Neither sees a clone under the very same URL. `TestANodeDoesNotServeACloneThatHasKeptTheNamesAndTheTimes` is marked as X10.
