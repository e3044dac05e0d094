# chores-6: A job that still copies a closed original halts the new home (open in part)

**Found by** an independent test of the operator's tools, with real processes.

**How it showed.** A replication rule was left on after a move. It put the original's closed head, identity and ledger over the new home's, and the nodes halted. [Nothing is lost](bug-chores-7-a-copied-closing-ended-the-nodes.md).
Under 13136ef0 only the identity was written, so running nodes went on, and only one that restarted had to wait.

**Cause.** `cairn adopt` closes the original by a put of its head. To any mirror that is a change.

**Fixed.**

- Putting the newest head back, which a bucket with a replication rule can usually do, let the nodes serve, but none could restart and no restore got revisions. The leader now writes its identity over the closing of an earlier home, and takes the ledger back.
- Each repeat of `cairn adopt --from` wrote the original's head again, and so set the job off again. It now writes nothing in an original that is wholly closed, if the copy is a home already.
- The halted nodes say that a job still copies the original. The manual has the way out.

**Still open: the halt.** The newest head is gone, and every rule takes that for a loss. These were weighed, and not built.

| way | why not |
|---|---|
| Close by `moved.*` alone, which is harmless in a copy. | Nothing then stops a node that was paused between its check and its bid, nor one of 13136ef0. That trades a halt for two homes. |
| Have `cairn adopt` look for a mirror, by a marker in the original. | A job that has not run yet looks like none, however long the command waits. |
| Have the leader put its own last head back. | It cannot know that no successor's head was overwritten. A job that deletes also removes the records and chunks that would show one. |
| Leave a closed head alone while the copy is yet to be adopted. | That put is what fails a racing adoption in the other direction. |

**Cost.** The ledger that was written over is lost, so only chance keeps later restores apart from those made since the move. The leader logs that.

**Tests.** In test/recovery, `TestANewHomeServesThoughAJobStillCopiesItsOriginal`, which is marked, and `TestANewHomeMendsTheRestOfAClosingThatWasCopiedToIt`.
In internal/storage/archive/identity, `TestOnlyTheClosingOfAnEarlierHomeIsMended` and `TestAdoptingAgainWritesNothingInAnOriginalThatIsClosed`.
