`cairn recover` takes effect by one put, deletes nothing, and refuses where it would have to guess. 2027-01-05. Stands.

# A recovery that refuses

## The problem

A review lost confirmed writes through the rebuilding of [page 100](100-a-lost-head.md) in two ways. Both are now stories in
`test/recovery`, with real processes, and this is what they do at e9d9fb2:

| story | what happened |
|---|---|
| `RanOnACopy`: a node that has run on a copy of the bucket is started on the original | It took the head for rolled back and saved its log. A healthy follower then could not restart, and `recover` succeeded over a live leader |
| `WhatAnInterrupted`: `recover` is killed as it puts the head, and the nodes then save their logs | The next run passed over the logs for its own leftover, and lost confirmed writes |

## What was chosen

- **A disk alone is weak evidence.** It shows a rollback only if it is known to have followed the head's own holder, since no process has
  led both a bucket and its copy. Any other disk that is ahead is refused, and writes nothing. The price is that after a rollback of the whole
  bucket the operator has to move the head away by hand before such a node will save its log.
- **The head must stand still, whatever state it is in.** The command used to watch only a head that it thought sound.
- **The jump travels inside the new head,** as an inline chunk. It used to be uploaded first, and a rule ranked such a leftover lower. Now an
  interrupted run leaves only copies of entries that some log holds, and the rule is gone. Mending the rule was the other option, and was not built.
- **Every other trace of history must be accounted for** (`archive/proof.go`), or the command refuses and names both branches.
- **Nothing is deleted.** The saved logs and the replaced head stay until the operator removes them.

`go test ./test/recovery -run EachOfItsRequests -v` kills a rebuild at each of its 60 to 100 requests, twice over, for a head that is missing,
damaged or rolled back, and with the logs saved before or afterwards. It then runs it again, and checks every confirmed write and every object.
The recovery of a survivor's log is interrupted likewise in `internal/storage/archive`, but only from the operator's answer on.

## Wrong guesses

- **"One interruption will show the loss."** In our story the old build survived one, and only warned of a loss that was none. It took a second, whose
  jump followed the first and so escaped the rule. The tests therefore interrupt twice.
- **"The same epoch means the same holder."** The first version trusted a disk of the head's epoch unless it named another holder. But the note that names
  the holder is not synced, and the log names none, so after a power cut a copy's disk would have saved its log again.
- **"A later epoch's chunk proves a takeover here."** Not if it was copied in from a copy of the bucket, and nothing in it can show that. Refusing
  would stop every recovery after an ordinary failover that left an upload behind. So the command names the branch that it drops, before it asks.
