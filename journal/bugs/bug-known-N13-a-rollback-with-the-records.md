# known-N13: A leader that was away went on from a head that was put back with the records

**Found by** a reading of the limits in docs/operate/recovery.md, and shown with real processes by an independent test of outages.

**How it showed.** A leader was paused and cut off. The others went on, and crashed. `head` and `nodes/` were put back. The leader woke, and 20 confirmed writes were gone, though their chunks were in the bucket.

**Cause.** It checked the head against its memory and the records, and nothing else.

**Fix.** Whenever a leader that has served reads the records, it also lists the chunk after its tip. If a later epoch has gone on from there and made entries, it halts, as at a record.
An interrupted recovery leaves no entry of its own, and an undone one only its jump, so neither stops it.

**What failed.** The first form looked only if no quorum had been heard lately. But a leader that wakes hears what has waited in its sockets, and the story failed at its tenth seed. That is a planted mistake.

**Cost.** One or two short listings beside each such read. A write that a quorum or a lease covers makes none.

**Seeds.** With this, N10 and J14, the 50,000 fresh seeds from 48,100,001 passed, and so did the share of each other kind of seed, 2,500 of them with a head put back.

## The takeover, and the start

This page once left those open, since a look would add a request to every takeover. **A second reader** found that this shows a cost, and not that it cannot be done.
With real processes a standby that was paused, and one that started, each took over past a successor's chunks and lost its writes.

**Fix** (`protocol/traces.go`). Whoever reads the records looks too, and so do a node that starts and every tool that checks the head. A winner looks once more after its bid has landed.
A node that was away also lists the indexes, since its own leader may have gone on for hours. An operator who has put a prefix back on purpose, and left the later objects, runs `cairn recover`, as for an index before.
Both runs now halt, and a recovery keeps every write.

**What failed.**

- The winner's look was first a part of its read of the records. At three reads a second the two never succeeded together. It is now a step of its own, and the records go first.
- It listed only the chunk after the tip, and passed every story. Real processes still lost the writes: without voters, a successor's first chunk is inside its head. It now lists a thousand entries there.
- That wider look took other chunks for a trace: a backup's beyond a gap, and an abandoned branch's. An independent test found the second (quorum-3). A backup's made-up head gets no look, and a chunk that does not follow the tip counts only if its stamp is later.
  So a successor whose clock is far behind can be missed.

**Older faults that the new dice showed.** Each story below failed for a few seeds in a hundred.

- The records and the looks were hedged as one, so the slowest of three decided each copy. Each is now hedged by itself. At 5 s a request, a lone leader's median gap fell from 50 to 31 s.
- Of two voters, one that was cut off could depose a live leader on a slow bucket. Its wait now grows with the time that its own last put took.
- An upload that hung was reported after 6 s, where a story allows 5. It now is once its second copy is overdue.
- A drain that filled the link made the head late. That counted as an outage, and the backlog tripled. It no longer does while the uploads are on time.
- One story offered no write for 110 ms and blamed the heir, and now offers more. One left a link slow while it tidied up.
- One story killed a node before the first settings were in force, and now waits for them. Another needs a rollback that nobody notices, and now deletes the later indexes too.

**Cost.** One listing beside a takeover's second trip, and two as a node starts. At three reads a second, the simulation's median failover went from 0.23 to about 0.53 s.

## Chunks of the head's own leader

**How it showed.** Only the head's own leader had flushed since, and made no index. With three real nodes whose head, records and disks were put back, the writes in those chunks were lost, and their revisions were used again.

**Why nobody halts.** In another run that leader uploaded them, and died before it named them. The model shows a sound cluster halting. A chunk's stamp could tell the two apart only if no clock ever jumped, and its time in the bucket only if no put landed late.

**Fix** (`protocol/tail.go`). A winner takes such chunks for one more log. If it was away, has just started, or has no entry of its predecessor's, its look finds them too. It inherits those that go on from its log by their checksums.
So the chunks of another branch, a damaged one and a recovery's jump are passed over, and stop nothing.

**What failed.** Voters that had been paused did not count as away: they heard what had waited in their sockets, and then made a quick takeover. A leader that is lost within 3 s of a pause now counts. That is a planted mistake.
Those chunks first had a listing of their own. Every story passed, but a real standby at one read a second did not serve. They now share the look's.
At first the chunks were read in turn, and [winners deposed each other](bug-tails-1-winners-depose-each-other.md).

**Cost.** One read for each chunk that such a winner takes, and a listing for each further thousand entries in which one may begin. An ordinary failover makes none.

**Still open.** Two kinds of run look like one in which the node must go on.

- The later chunks are put back too, or none had been flushed. In the other run the others died as the node went away. `TestALeaderThatWasAwayHaltsThoughEveryTraceOfItsSuccessorIsGone` is marked.
- The head's own leader confirmed more than its chunks hold, up to the first that is missing. Without voters, small chunks are inside the head until an index is made. In the other run it died as it uploaded those that are there.

Nor is a trace found once the retention has deleted the objects that follow the older head. And a winner inherits no chunk that would replace entries of its own log.

**Tests.** The stories of traces_test.go and tail_test.go in test/sim, their planted mistakes, three models in test/model/putback, and `TestFlushedWritesSurviveThoughTheHeadTheRecordsAndEveryDiskArePutBack` in test/recovery.

## An index beyond a gap

**Tried again, and narrowed.** This page had left open that no trace is found once the retention has deleted the objects that follow the older head. But the later indexes are still there.
A leader and a standby that had been paused for that long each went on, and lost every write since.

**Fix.** The look at the indexes also takes one that begins after a gap, if a leader of the tip's epoch or a later one made it, after the last recovery, and its stamp is no earlier than the tip's.
A leader whose lease has been lapsed for a further lease now makes that look too. It costs such a leader two more listings, and an ordinary failover none.
`TestANodeThatWasLongAwayHaltsAtAnIndexBeyondAGap` fails without either half.

**What is still an open bug,** since another program could notice it. The head and the records are put back, later objects are left alone, every node that knows better is down or cut off, and one of these holds:

- The later writes are in no chunk's object yet. With voters that is their last second. Without voters it is what was inside the head, up to 16 small chunks.
- The later objects begin after a gap, and there is no index among them, or their leader's clock was behind the tip's stamp, or they are over a million revisions ahead in a cluster that has been restored or recovered, which looks like a recovery's jump.

An object for each epoch, put before its winner serves, would close these for a successor's writes, but not for those of the head's own leader. It was not built.

## Why no program can notice

**The claim.** If *everything* that was written to the bucket since some moment is undone, while one node is cut off and the others then fail, no program that replaces a lost leader and keeps promise 35 avoids the loss.

**What a process can see.** Its memory, its disk, its clocks, its random numbers, its messages, its clients' requests, and the bucket's answers to get, list, put and delete.
Given the same of these, it does the same. A store's log of old versions is not among them: Cairn may not need a store that has one.

**The two runs.** A leads, and B and C vote. At time 0, A is cut off from B, C and the bucket. None of its requests is on its way. The cut from the bucket ends at time T, and the other never does.

1. B and C die at time 0. Nothing changes the bucket before T.
2. B and C are a quorum and reach the bucket, so they must take over and confirm a write W (promises 12 and 29). Then they die.
   Before T the bucket is put back to what it was at time 0.

A gets no input before T in either run, and the bucket is the same at T. From then on only A changes it. So, with the same clocks and random numbers, A does the same in both runs, for ever.
In run 1 it is a live leader that has lost its quorum and reaches the bucket. By promise 35 it must confirm writes; the limit under promise 115 says that this covers a quorum that is lost all at once.
So in run 2 it confirms them too, on a history that lacks W.

A client that knows of W could tell A. But run 2 need have no such client, and the loss is a fact once A has answered any other.

**What the operator must avoid.** Never put a cluster's prefix back to an earlier state, wholly or in part, while any of its nodes may still run or wake. To go back in time, use `cairn restore` into a new prefix.
If it has happened, keep every node's disk, and run `cairn recover` before any node that was away can reach the bucket.

## Second reading

**The proof stands.** It covers a rollback that restores the objects' times and versions too, as a snapshot of the store or the deletion of later versions does. Old bytes that are put again get a new time, which a program could use. That case stays among the open bugs.
