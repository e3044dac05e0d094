# Tests that were corrected after they failed

When a fault test fails, the system is fixed. If the test itself was wrong, its replacement must be as strict, and be read
by someone who did not write it. These are all such changes. Four replacements were weaker than they had to be, and
have been tightened.

## The fault stories

| what failed | the change | verdict |
|---|---|---|
| "Resolved as never applied" counted as a node's failure, though the client's own `Resolve` had brought it about. | Excuse the impatient writers' refusals (a409b49). | **Weaker, twice.** It excused a live node's own refusals too, and the writers gave up after up to 1.6 s, not 0.2 s. 56ed04f excuses only the client's own deadline and own `Resolve`, and restores the times. A third reader found that as strict as the original. |
| A revocation applied as its node died. The stock client repeated it unseen, and "lease not found" was recorded as "not applied". | Send each revocation once (dc73531). | As strict. A lost reply is now unknown, which is the truth. |
| `TestALostChunkEndsOnlyTheWatchesThatNeedIt`, once damage was no longer reported as compaction. | Expect the new error. | As strict. Nothing tested what the stock client sees, so 87f703d does. |
| Watchers never noticed that a machine had lost power behind a partition. The servers' kernels no longer had their connections. | The clients use TCP keepalive (7974add). | As strict: no server can reach such a client. Real clients have the same need, so [the guide](../docs/operate/deploy.md) now says so. |
| The witness checked before the last flush. | It waits for that, within a bound (088a013). | As strict. |
| Nine stories, with 32 running at once under `-race`. | Eight at once (da4dbbc). | Stricter, as measured below. |

### Was the test process really starving?

That had been inferred, and the record left room for doubt: one connection to a node stalled for 22 s while another to the
same node answered in a tenth of a second, which could as well have been the node's doing. And the "stopped timer" may have been only
the sender's own bound on unanswered requests.

So we ran copies of a story's load with no faults for 20 s, under `-race` with `GOMAXPROCS=32` on eight cores of a busy machine.
Beside each, `curl` made serializable reads of the same nodes from another process. Each range is over the copies.

| at once | slowest serializable read, in the test process | by `curl` | operations in each copy |
|---|---|---|---|
| 2 | 7 to 12 ms | 10 to 16 ms | 6,209 to 6,264 |
| 12 | 4.8 to 9.7 s | 38 to 79 ms | 2,432 to 3,624 |

The nodes were well. In a like run, answers lay unread in the test process's sockets, and hundreds of its goroutines were
waiting inside the allocator. With its collector held off, the slowest reads fell from 3.7-9.9 s to 1.0-2.9 s. A starving
client also sends half its load, so fewer stories at once press each cluster harder. The run of 32 was not repeated.

## The simulation

| what failed | the change | verdict |
|---|---|---|
| "No late entry of a deposed leader is ever committed." | Only that leader may not commit it. | Right: a successor may inherit it. The new check is the one that catches the mistake "put before sealing". |
| Mending was timed while requests from the faults still hung. | Wait for them. | As strict: the wait counts against the same limit of a minute. |
| Disks were emptied after the faults had "ended". | None are (8bef8a8). | **Weaker.** Only a reckless run needs that, since it counts the disks that are left. 56ed04f narrows it to those. A third reader agrees. |
| A node that restored with 2 or 16 requests in flight could hardly gain on the leader. | 8 or 64. | **Weaker**: a change of timing that left slow restores untested. With 2 or 16, seeds 1 to 40,000 now pass, so all four are drawn. |

Also read, and found to weaken nothing: 387e50d, 5e34683 and 82d8a94, which add faults; a689564, a logged figure; 4fc0675
and ae2f5ee, where the searches for planted mistakes start, and one story retimed to a longer check.

## The comparison with etcd

| what failed | the change | verdict |
|---|---|---|
| etcd repeats keys in a `RangeStream` with a sort target but no order. | Compare with etcd's `Range`. | As strict, and both answers are pinned. |
| etcd loses an event at a compaction revision that changes a key twice. | Never compact at one. | As strict, and both answers are pinned. |
| etcd crashes on a put that keeps what its transaction has deleted. | Draw none. | Unavoidable. `TestAPutCannotKeepWhatItsTransactionHasJustDeleted` now pins Cairn's answer. |
| Whether etcd permits a reversed range depends on the shape of its tree. | Draw none while there are users. | Unavoidable. `TestARangeThatEndsBeforeItStartsReachesNoKey` now pins Cairn's answer. |
| The header of a replay at the gateway, which differs on purpose. | Watch all keys, from revision 3. | **Weaker** in one way: it no longer began at the compaction revision. It does again. |
| Two of Kubernetes' tests, which have one second and three. | Run them alone (ed0ccd8). | As strict: their limits stand, and Kubernetes runs them alone too. Why one made only 59 writes in 3 s at a load of over 100 was never shown. |

### The checker caught etcd

`TestEtcdKeepsEveryPromiseThatIsChecked` failed once on a busy machine: two watches from the past were told of progress
before their replay. The checker was right. etcd 3.7.4 queues "created" apart from events and notices, and its `sendLoop`
takes from either queue at random. So the answer to a progress request can arrive after a later watch was created, and the
stock client gives it to that watch too, which would skip its replay if it resumed from there.
`TestEtcdLetsANewWatchOvertakeAProgressNotice` shows this on a bare stream, at the first attempt in ten runs of ten. Cairn has
one queue, which `TestANewWatchDoesNotOvertakeAQueuedProgressNotice` now pins.

For etcd alone, the test now drops a notice that precedes all else that a watch got, if another watch heard of the same
revision. That is slightly more than the flaw, since the stock client hides whom a notice was for. Every event is still
owed, and the checker, the load and Cairn's stories are unchanged. In 48 runs under `-race`, twelve at once on four cores, four
records failed without the excuse and none with it. A second reader accepted it: it touches only the run against etcd.

### A generator that starved

`TestAWriteWhoseReplyIsLostTakesEffectOnce`, which tests the load generator against the relay and runs no Cairn, failed once
under `-race` at a load average near 100. Its open loop fell behind, 18,000 compare-and-sets piled up on a few keys, and each
success made all the others on that key try again. The test is unchanged. CI now runs four packages at a time under the
detector rather than all at once. The real cure, a bound on the contenders for one key, would change what the benchmarks
measure, and is not made.

A second reader accepted that, but not as a fix. No assertion, limit or seed changed, every package still runs under the
detector, and nothing of Cairn runs in this test. But it lightens the machine instead of mending the generator, which
can still collapse when it is starved.

### A new story that was wrong twice

`TestARecordOverwrittenLongAfterTheStartIsRepairedToo` failed twice through faults of its own while it was being written.
It asked for service from two processes in the instant that they started, when the simulation sends them nothing; it now
waits a second, and allows a second less. And on seed 3 its premise did not hold, since the overwriting put was timed so
near to a refresh that the record was mended before the story looked; the put now lands midway between two. Without
`reclaimName` it fails as before.

A second reader found it as strict (9889963). Only the moment of the fault moved, to where the repair can't come by luck, and
the deadline for service stands. Taking out `reclaimName` is now one of the planted mistakes, so the story has to stay that strict.

## Since 8aa8927

A second reader went through each commit from 8aa8927 to f496253 that took lines out of a test. Those not listed here or above only follow
a renamed function or add to a check.

| what failed | the change | verdict |
|---|---|---|
| Kubernetes' failover test canceled a writer whose last update had reached every watch, but not yet its own answer. | Wait for the writers (e90a412). | As strict. Each writer must still succeed within the same deadline, and the watches' checks are untouched. |
| The table of differences from etcd said that Lock and Election are unimplemented. | Expect etcd's answers (3838921). | Stricter: the two must now agree. |
| `TestOverloadLevelsOff` demanded answers for writes whose clients give up after 50 ms. | Demand them for its own writes, which wait 10 s. | Right. The other writes still meet the simulation's general checks. |
| The same story saw a gap of 317 ms while nobody wrote. | Keep writing, under the same bound of 300 ms. | As strict. Both edits came before its first commit, so they were judged from [their author's account](57-overload.md) and the result. It catches both mistakes that are planted for it. |
| The search for a planted mistake in relaying, whose seed each change to the protocol reshuffles. | Another seed (ffd260e), and then a scripted story (c5956b9). | The first was luck renewed. The story needs none. |
| The test that bounds a scan's read-ahead at 240 MiB, when the default was raised past that. | Set the option to 224 MiB (a2e8145). | As strict about obeying the option. The default itself is larger on purpose, and this test no longer pins it. |
| `FuzzFrames` ended before `Shutdown` had. | Wait for it, for the same simulated minute (8f5d62a). | As strict. |

### A new mix that ran out of time

The mix with relayed learners and `--cache-bytes 0` failed its first run with `-full` (83d91cd, seed 8100). Every check passed
on its record of 320,229 writes, but the closing inspection overran its two minutes. Without a cache, each page of a list at the
oldest revision fetches its blocks again: 20 pages took 57 s on each node, and the five nodes were inspected in turn. No
document promises better, so the story was wrong to make the limit depend on the number of nodes. They are now inspected
at once. The load, the flags, the reads and the two minutes are unchanged, though each node now has all that is left of them.

A second reader found d9ba809 as strict about answers, but **not about time**, and it had loosened every story, not only the new one.
The others inspect in turn again, as they always did. For the new mix the looser form stands: it says nothing of how fast a node
without a cache lists the past, which is 3 s a page. The mix's author read that correction (5ce740a) and agrees.

### The slow bucket on a shared machine

The slow bucket's story failed its comparison of latencies at d9ba809, beside five other stories at a load of 70 to 110. Its record
passed every check. The story says that only a machine of its own can be held to its figures, so the run was at fault, and the test
is unchanged. It was run once more, with its timed part alone, as part of the last check. [Both results](runs/run-2027-01-05-earlier-checks.md#the-stories-at-full-size) are reported.

That exception has since been taken out too, since a replacement must be as strict. The mix is as it was first written, and
**with `-full` it is expected to overrun again** until a node without a cache lists the past faster. That is not yet done.

## What an attack on the new access rules found

Each has a test that failed first.

| hole | guarded by |
|---|---|
| One request could nest some 100,000 compares or deletions of every key. It would hold up the leader for minutes, and then be carried to its successor. | `TestATransactionCannotWalkTheKeysOverAndOver` |
| So could many puts that name one large key lease, whose keys were checked again for each. | `TestATransactionsLeaseIsCheckedOnceHoweverManyPutsNameIt` |
| A request with a known id could read a revision from after its verdict, and so from after its sender lost the right. | `TestAnAnswerReadsNothingNewerThanItsVerdict` |
| A stream that a forged token had opened outlived the drawing of a new secret. `TestATokenLastsUntilItsReasonEnds` had expected that, and now forbids it, which a second reader found only stricter. | `TestANewSecretEndsTheStreamsThatOldTokensOpened` |
| The HTTP port took any number of connections, and so the descriptors that the log needs. | `TestIdleConnectionsNeitherPileUpNorKeepAProbeOut` |
