# 410: The leader looks for damage, and nodes fetch what is lost from each other

**The problem.** An outside script deleted the snapshot of a quiet cluster. A minute later every node was ready and no damage was counted. After a clean
stop the cluster could not start, with three sound disks. The only listing was the garbage collector's, which follows a change to the head's objects, and an idle cluster makes none.

## Finding it

Costs are arithmetic, at $5 a million listings and $0.40 a million gets.

| option | a month, idle | |
|---|---|---|
| every node lists three folders each 10 s | $11.70 | too dear |
| the leader lists them each 30 s | $1.30 | **chosen** |
| one listing of the whole prefix | $0.43 | it would also list whatever else is kept below that prefix, without bound |
| a get of each live object each 30 s | $0.035 an object | dearer from 38 objects on |

A long history takes a request for each thousand objects, so the whole listing skips a round for each 4,000. The newest snapshot and the chunks after it are
still listed in every round, by three narrow prefixes at most.

No listing shows bytes that change inside the store. The first idea was to read 64 MiB in each round. That is 5.8 TB a month, which is free beside the bucket and hundreds of dollars
through a NAT gateway. So the leader reads the essential objects once a day, or 256 KiB a round if that is faster, and at most eight a round: $0.28 and 23 GB a month for a small store.
Older history is not read, since by then no node is likely to have it.

The checks have a goroutine of their own. They only read, so the maintainer's steps and the simulation are as they were. The simulation does not run them.

## Repairing it

[H2](bugs/bug-H2-each-node-lacks-another-value.md) turned down asking peers, because values would share the links that carry the heartbeats. A connection for each call
has no such cost, and needs no ids, windows or cancellation. It pays a TLS handshake for each 2 MiB, which matters little on a path that only damage takes. Handing the lease round is deleted.

The salvage stays. It looked redundant, but where one value is lost on every node it is still the only thing that gets that value's neighbours back into the bucket.
A failed repair used to wait a minute, while the lease went round. It now waits 2 s, doubling, since a stopping node waits only ten.

A snapshot past a lost chunk leaves a hole in the history. Packing is deterministic, so a node whose log still has the entries can make the same bytes, and the leader puts them under the same name.
No head or index changes. A chunk that omitted only some of its previous values cannot be made again, since its name has only a hash of which. A chunk under a new name would need the indexes rebuilt: not done.

Peers are asked only after the bucket has been shown to lack a value, not while it is down and not first. Filling from peers first might be quicker, but then a new node would no longer test the bucket. Not measured.

## A delete that hangs

Deleting on a goroutine that outlives the step was considered. It would let a rebuild of the indexes overlap deletes that are not yet sent, and the rebuild may find a use for garbage. Instead the step that waits
for a delete goes on with every other chore but that rebuild, and a delete that took over 5 s to fail is left for the next listing. The other garbage then waits for one attempt, not eight.

## Tests

`TestALeaderThatLacksADamagedValueGivesWayToANodeThatHasIt` is now `TestALeaderThatLacksADamagedValueFetchesItFromANodeThatHasIt`, with the same body.
`TestALostValueGivesEachFitNodeOneTurnForEachSnapshot` went with the turns. `TestANodeFillsFromPeersThatHaveTheLostValuesBetweenThem` checks that every peer is asked.
