# known-J14: A leader that was put back with its memory used revisions twice

**Found by** a reading of the assumptions in docs/guide/guarantees.md. The simulation then showed it. It was not run on a real virtual machine.

**How it showed.** A leader confirmed entries, and its machine was put back to before them. It made others at the same places. Its followers replaced theirs, or panicked, and their old acknowledgements committed the new ones.
If they had lost it meanwhile, it closed the epoch by itself, with its own log.

**Cause.** A leader's log was taken to hold all of its epoch. An acknowledgement beyond it was cut down to fit.

**Fix** (`protocol/amnesia.go`). A follower replaces no entry of its leader's own epoch. A process that hears of such an entry which it lacks, or finds a head of its own that it did not put, leaves the takeover to the other voters.

**What failed.** To step down is not enough: its word closes the epoch, and its seal counts. To drop its new entries from memory is not enough either: after a restart its longer log won. Each is a planted mistake.

**Cost.** None in other runs. After it, a takeover needs enough seals without that process.

**Still open.**

- The leader first hears only a follower that lacks those entries, or nobody, and has put no head since. In the other run it was paused, and the follower with the entries is dead.
  `TestALeaderThatIsPutBackWithItsMemoryAndCutOffConfirmsNothing` is marked.
- A follower is put back, and the leader dies. In the other run that follower was paused, and the write was never confirmed. `TestAWriteSurvivesThoughItsLeaderDiesAndItsOnlyFollowerIsPutBackWithItsMemory` is marked, in place of a test that expected the loss. `TestFollowersTakeOverThoughOneStoodStillAsTheLeaderDied` is the other run.

**A second reader** tried to tell each pair of runs apart, and refuted neither.

**A third reading** found that each pair is alike only while the write is in no chunk. From its upload until a head names it, the bucket has a trace. A winner that was away or has just started [now inherits that chunk](bug-known-N13-a-rollback-with-the-records.md#chunks-of-the-heads-own-leader).
An ordinary failover did not look for it, and nor did a leader for a chunk that it had forgotten. Both were then built, and one was kept. Both leave the second before the upload as it is.

**A leader's forgotten chunk: fixed.** A leader that hears no quorum already lists the chunks that begin after its tip, before it goes by the bucket. It now compares its own among them with its log, by the checksum in the name.
It reads one that differs, and gives way if that follows the tip. To go by the name alone would stop a sound leader at a leftover of an abandoned branch. Other runs make no further request.
It does not find a chunk behind another unnamed one that it does remember, nor any before a head has named an entry of its epoch.

**An ordinary failover: tried, and not kept.** In the first form every winner looked as one does that was away. In the second it made one listing, or two at once, with prefixes short enough to cover all from the tip to the end of its log.
Both kept the write in the story. These are the median gaps between confirmed writes in the simulation, of 15 seeds, and of 5 in the last row.

| The leader is | Writes a second | As it is | First form | Second form |
|---|---|---|---|---|
| killed | 200 | 189 ms | 189 ms | 189 ms |
| killed | 3,000 | 196 ms | 331 ms | 196 ms |
| without power | 3,000 | 377 ms | 507 ms | 377 ms |
| cut off from its followers | 200 | 397 ms | 480 ms | 480 ms |
| cut off from its followers | 3,000 | 397 ms | 622 ms | 490 ms |
| the same, with values of 16 kB, and followers that download 256 kB a second | 200 | 414 ms | not run | 15.5 s, at worst 21.8 s |

The second form passed the 94 stories of takeovers and links that were run to their end. But a leader that is cut off goes on uploading writes that nobody has confirmed, and their chunks look just like the precious one.
So after a plain cut the winner must download them all before it serves. In the last row that outlasts the 20 s for which a node holds a write, and the 6 s after which `/serving` fails.
And a short prefix also covers older chunks, so a burst after quiet hours would put a listing of many pages into the failover. That was not measured.
`TestAWriteInAChunkSurvivesThoughItsLeaderDiesAndItsOnlyFollowerIsPutBack` is marked.

**Tests.** The stories of amnesia_test.go in test/sim, nine planted mistakes, and a model in test/model/putback. The seeds are in [N13](bug-known-N13-a-rollback-with-the-records.md).

## Tried again

With formats free to change, a chunk's name could say that its entries were committed when it was cut. An ordinary winner would then read only the precious chunks, and none of a leader that is cut off.
That would still miss a chunk that was cut a moment before its commit, would add a listing to every failover, and would save only the writes of the tenth of a second between a chunk's upload and its head.
The second before the upload stays lost, by the proof below. It was weighed, and not built.

So **a write that is in a chunk which no head names is an open bug**: the bucket has it, and another program could find it. That is the case of `TestAWriteInAChunkSurvivesThoughItsLeaderDiesAndItsOnlyFollowerIsPutBack`,
and of a leader's forgotten chunk that lies behind one which it remembers. The proof covers the other two marked tests.

## Why no program can notice

**The claim.** If a machine is put back with its memory and its disk, and the write that it forgets has reached neither the bucket nor a node that is heard afterwards, no program that keeps promises 34 and 35, and replaces a dead leader, avoids the loss.

[N13](bug-known-N13-a-rollback-with-the-records.md#why-no-program-can-notice) says what a process can see. A machine that is resumed from an image sees what one sees that was frozen for as long: the same memory and disk, and clocks that have or have not jumped.
Some hypervisors also change a generation id. That is an input which this proof leaves out, since not every machine has it, and nothing ensures that it arrives before the node's next message.

In both cases A leads, and B and C vote. From time 0 no request of theirs reaches the bucket, and C hears nobody, until time T. By promise 34, A and B must confirm a write W meanwhile if a client asks.

**A follower is put back.** A dies just before T.

1. B is frozen from 0 to T. What A sent it is lost, and W is never confirmed.
2. B runs, and W is confirmed. B's machine is then put back to its image of time 0, and resumed at T.

At T, B, C and the bucket are the same in both runs, and A says nothing more. In run 1 one voter of three is dead, and two are sound and reach the bucket, so they must serve. In run 2 they do the same, without W.

**A leader is put back.** B and C are never heard again.

1. A is frozen from 0 to T, and B and C die at time 0.
2. A and B confirm W, and B and C die. A's machine is put back to its image of time 0, and resumed at T.

At T, A and the bucket are the same in both runs. In run 1, A must go on by promise 35. In run 2 it does the same, without W.

**What the operator must avoid.** Never resume a node's machine from an image of its memory that the machine has run past: no reverting to a snapshot with memory, and no second start of a suspended image. A pause or a live migration is safe.
If it must be done, kill the node before the machine has its network back. A new process on an old disk is noticed.

## Second reading

**The proof stands.** A marker in memory, a boot id and the sockets all go back with the image. A jump of the clock is no sign, since a frozen machine sees one too and must go on. The write that a chunk has is outside the claim, and stays among the open bugs.
