# A takeover that stops no reads: seal, bid, dismiss

Decision: today's order stays for writes, unchanged. A leader that has been sealed out stays on as a *caretaker* for reads, and the winner
*dismisses* it once it needs nothing more of the bucket. 2027-01-10.

## The problem

Voters seal, or the leader resigns, before a successor has won the bucket. If the bucket then fails, three healthy nodes answer no linearizable read
([K1](bugs/bug-K1-a-hiccup-in-an-outage.md), [tallow-2](bugs/bug-tallow-2-refused-connections-in-an-outage.md), [tallow-3](bugs/bug-tallow-3-a-pause-while-listings-are-refused.md), [F96](bugs/bug-F96-only-the-head-cannot-be-put.md)).
A seal does two things at once. It stops the leader's commits, which must happen *before* the bid, since a bid in doubt may have landed and only the lease's holder may commit.
And it stops the leader's reads, which need only happen before the *successor's first commit*.

## Options

| option | verdict |
|---|---|
| Bid first, seal last | The old leader commits after the head names another. That is a weaker promise. |
| Pause, bid, seal, where a later head of the paused epoch lifts the pause | The leader stays a leader while it is outbid, and paused voters go on acknowledging. So every use of an acknowledgement must be sorted anew: witnesses, `vouchedSinceTold`, the end of a stall, a notice's quorum. Two of those lose data if they are missed. A winner needs a new state between its bid and its seals, in which it announces itself but is no leader. And a lifted pause can meet a late bid on a head that was put back. |
| Seal, bid, dismiss | Chosen. It is the same order, with today's seal as the pause, which is never lifted. |

Lifting a pause takes a put of the head, and so does a bid. So lifting ends no stall: it only saves an epoch.

**Neither design replaces the trial or the rehearsal,** as we had hoped. Those keep *writes* going in an outage. Once `r` voters have paused or sealed, a bid may have landed,
so nobody may commit until the bucket says whether it has. Only a look at the bucket beforehand can make that rare. So this is one more mechanism, of about 450 lines, and we say so.
In return it changes no rule by which a write is confirmed.

## The rules

A sealed voter sends no Ack, and a deposed leader has no permit, as before. No rule of writes, uploads, witnesses or announcements reads anything below.

1. **A leader that steps down becomes the caretaker of its epoch,** if it was serving, every set of voters in force has two members or more, and no head of its own, landed or in doubt, names an entry that it has not committed.
   It keeps its committed position, which never moves again, the head's voters and any set that a put in doubt names. It commits, appends and uploads nothing, and renews no key lease.
2. **It answers a read** with that position once `w` of each set have said, since the read arrived and under their disk leases, that they have not been dismissed from its epoch. Only the very incarnations count. The head vouches for nothing.
3. **It ends for good** when it is dismissed, halts or finds that it has forgotten a part of its epoch, when it has heard no quorum for a lease, and six hours after its last put was sent.
4. **Any node** may show the log through that position, and may take the entries up to it from the caretaker, since they are committed. A winner whose chosen log lacks what it has shown does not lead.
5. **A winner dismisses its predecessors** after its win is announced and its tail is read, and before its opening entry. It asks the same voters as for the seals, and needs answers that would close the epoch by the same rule, (a), (b), (c) or (f).
   Until then it appends nothing, commits nothing and changes no voters. It dismisses itself last. If the nodes that it hears are too few for three seconds, it steps down.
6. **Rule (b), the holder's word, counts only if that holder has itself got through rule 5.** Else an earlier caretaker may still be answering.
7. **Some seals dismiss at once:** an heir's, the seal of a saved log, that of a bidder whose `--lease` is shorter than the head's, that of a node which is stopping, and that of a holder which is no caretaker. A node that has a caretaker with a quorum saves no log, unless it is stopping.
8. **`cairn recover` waits out the read lease** also if the head's holder is accounted for, as long as the head names no entry of its own epoch and the nodes that are given up may be a quorum.

A voter refuses a dismissal from a winner whose epoch it has sealed. That bears only on service.

## Why it is safe

**Writes.** Rules 5 and 6 only add conditions to opening an epoch and to closing one. Rule 4 adds committed entries to a sealed log, as a fetch from the spill already does. So the old argument stands as it is,
with both checks of the simulation: no leader commits a write that began after the head named another, and one that wakes uploads nothing.

**Reads.** A caretaker's answer is stale only if somebody has shown a later entry.

- It showed none itself, and no follower did, since only the leader calls an entry committed.
- A read-only node shows what a head names. By rule 1 the caretaker's heads name nothing later. A bid keeps the tip, and a winner moves the tip only after rule 5.
- A later leader has got through rule 5. Take the first that did. Nobody has changed the voters in between, so it asked one of the caretaker's sets, and `r + w > n`. If it went by a holder's word, that holder was the caretaker itself, by rule 6.
  A new process that answers for a voter has waited out that voter's disk lease, as for a seal. An heir's seals are dismissals.
- A head that is put back has the same voters, or else a record tells of a later head. The winner's announcement then fails, and it never comes to rule 5.
- A recovery gets no seals. It counts on a saved log being final (rule 7), on a frozen quorum not waking (rule 3, where the head's lease is no shorter than the caretaker's, by rule 7), and else it waits (rule 8).

**Key leases** get their whole TTL at the opening entry, which follows the dismissal, and a caretaker renews none.

## The traps that a second reader had listed

| trap | here |
|---|---|
| `cairn recover` waits only for the head's holder | Rule 8. |
| Unsealed voters no longer show that no rival has announced | They still do. A caretaker's evidence is a message of its own, which only its reads use. |
| A rival's head does not show that your put failed | A caretaker never takes a put for failed. It keeps both sets, and there is none if that put exposes an entry. |
| A bid must keep the old lease | Nothing is exposed, so no read-only node's timer matters. For a recovery's wait, rule 7. |
| Nothing after the seals may need the bucket | The dismissal comes after the announcement and the tail. |
| A starting process must treat the head's epoch as promised | It does, as before. It is no voter, so it vouches for no caretaker. |
| Key leases' TTLs restart at the seals | They restart later still. |

## What it costs, and what is left

- A takeover takes one more round trip between nodes.
- A winner that loses its voters between its bid and the dismissal, which is three seconds at most if the old leader is dead, can no longer go on through the bucket alone. That cannot be had too: the other side may be a caretaker with a quorum.
- Reads still stop if a winner is lost or sealed out between its first dismissal and its first commit, and the bucket then fails. That is the loss of a leader in an outage, and the window is two round trips and a sync.
- A leader that is put back with its memory, and is then sealed out before it hears any follower, may not know its own last commits. A voter that has shown or holds more tells it so. If none does, it is [J14](bugs/bug-known-J14-a-leader-put-back-with-its-memory.md).

## The stalls that remain

Each needs a bucket that fails, and has a twin run in which the nodes that are asked see the same, and an answer would be stale.

| stall | its twin |
|---|---|
| The leader is dead ([N25](bugs/bug-known-N25-a-leader-dies-as-an-outage-begins.md)). | It is only cut off, and confirms writes through the bucket. |
| A winner is lost after a voter has obeyed its dismissal. | It has its answers, is cut off, and confirms writes through the bucket. If it is only sealed out and still heard, it could say that it never served. That is not built. |
| A quorum's disks have failed ([touch-3](bugs/bug-touch-3-disks-that-stop-reads-in-an-outage.md)). | Their volumes were given to new processes, which have taken over. |
| Six hours have passed, or the quorum was away for a lease ([N16](bugs/bug-known-N16-a-quorum-that-was-given-up.md)). | `cairn recover` has given the quorum up. |
| A head names entries that its leader may not commit ([F5](bugs/bug-F5-a-read-only-node-ran-ahead.md), [F101](bugs/bug-F101-no-reads-while-a-head-waits-for-its-record.md)). | A read-only node has seen that head for a lease, and shows them. If it never did, it would lack the last confirmed writes of a cluster that is down. A caretaker could answer for the first lease, and does not. |

One has no proof: a single follower that has sealed in vain serves nothing until the bucket is back, though the others do.

## What a reader of the design asked for

A node that is stopping now dismisses with its seal, since a winner may not find it again. An heir that has not claimed the head leaves no caretaker. A winner waits for as long as it hears the voters that it asks.
And a node with a caretaker names it as the leader after half a second, since Kubernetes' streams require one.

## What a tester found

**A takeover that the bucket held up did not outlast a voter's restart.** The leader's machine died for good, two voters sealed, and the bid hung. The second voter then restarted. Once the bucket was back the winner could dismiss nobody,
since a new process counts only if every voter's node answers. Before, the bid would have landed and both would have served. We had called that window a round trip, and it was the whole outage.

A bidder that has heard no caretaker for three seconds now dismisses early, and a voter obeys if it has heard none either. A dismissal is safe at any time, and the model allows that.
The window is then three seconds at most, and a leader that is away for longer answers no reads when it returns. To count the restarted process would be wrong if its disk were a copy, and the voter still ran.
A shorter wait for a leader whose address refuses connections would bring tallow-2 back. Such a leader's machine is alive, so as a rule its node comes back, and rule (c) applies.

## Tests

Four stories lost their marks, and `test/sim/caretaker_test.go` has fifteen more, with twenty planted mistakes. One test has real processes and a proxy.

Five older mistakes then went uncaught. They make a leader step down in an outage, and their stories took answered reads for proof that it had not.
So `requireReads` and `expectReads` now also require that no node has only a caretaker, and just the four stories above and the new ones are content with one.

The stories of second winners cut a winner off just after its bid, and need it to serve alone, which it now cannot. They give the bidders a lease that is a millisecond shorter (`makeSealsFinal`), so that their seals dismiss too.
That is the old order exactly, and no limit or check of theirs has changed. The new order meets heads that are put back in the model and in `TestPutBackSeeds`.

## The model

[`test/model/caretaker`](../test/model/caretaker/caretaker_test.go) has six searches, of 113,000 to 846,000 states: three epochs, changes of the voters, a restart, a head that is put back, those three together, and clocks with a recovery.
It checks fresh reads, that no leader could commit once the head names another, and that a read is answered if the bucket never answers again. It catches sixteen planted mistakes, today's order among them.
It has no logs, and an announcement is one step in it.
