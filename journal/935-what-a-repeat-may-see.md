# 935. What a repeat may see, and who wrote an entry

**The problem.** A repeat's response is built from the copy at hand, at the revision that the first copy saw. So another request under an old id could read compacted values.
v0.4.0 guarded that with a state's last 16 policies, and a 63-bit digest where it lacked them. That left four bugs: the digest could be forged (reuse-1), nothing guarded a store without users (sight-2),
honest repeats lost their response (sight-1), and no repeat was shown an older revision that it named (weakened-a20).

**The design.** The leader has already decided what the first copy may read, so the receipt records just that: a *sight*, 128 bits of a SHA-256 over the operations of the branch that ran.
A copy with the same sight is shown any revision that the bucket still has. Any other is shown nothing compacted. No past policy is needed, so the eras are deleted, and every node gives the same answer.

| option | why not |
|---|---|
| A longer digest of the whole request | The leader would hash every value that is put. They decide nothing that a response shows of the store. |
| Hash at the node that the client asked | It does not know the branch, so it would hash each `if … then put else get`, which is the main job. |
| Key the 63 bits with the policy's salt | There is none without users, and it changes when authentication is turned on again. |
| All 256 bits, in the entry alone | A failed compare makes no revision by which to find its entry. |
| Receipts hold whole responses | A response can have 256 MB. |

A pair of requests with one sight takes about 2^64 hashes. The hash covers the nonce and the revision, so a pair would serve for one write, at a revision that was foreseen.

**Cost.** `BenchmarkSwap` is unchanged, at 2.2 µs on the leader and 1.2 on a follower (medians of three, on a busy machine). A compare-and-set that wins has no sight, and nor has a request without a client's id. For the rest it is 0.3 µs on the leader, whatever the value's size (`BenchmarkSight`, with 1 MiB),
17 bytes of log and 16 of memory. That memory is taken in pages of 256 receipts, and the senders now are too. Before, the first receipt with a sender abandoned the rest of a segment that had none.

**Formats.** The sight is effect 14, and a flag in the meta. A new version of the meta was the first plan, but `cairn verify` compares a snapshot's meta with a replay's, byte for byte, so old states must keep their bytes.
A receipt of v0.4.0 has no sight. If its reads are compacted, its repeat after the upgrade is told `applied at revision N`.

**The author.** Effect 15 has the user's name, on every entry that a user asked for. `cairn inspect` prints it. Receipts keep the name's hash, since they stay in memory.

## Locks under an id

A repeated `Lock` asked for its put's previous value only to learn when its key was created. The present key tells that: if it was created no later than the put, it is the same place. So a lock needs no history at all.

A call under an id now has the guards of one without: a read, a ping, and a put that holds only if the key has not changed, come or gone since the read (visits-2). The guard is the command's `Revision` and not a compare, so that
all copies have one digest. A put that is overtaken is not logged, or it would use up the id. The proxy pings its own caller too. Joining costs a read and a ping more.

Where no ping reaches the caller, the id's revision protects a proclaimed value. It cannot protect a resignation: programs may use an old revision, so a `Lock` after an `Unlock` looks the same. That is [E3](bugs/bug-known-E3-a-late-lock-without-an-id.md).

## Ids on an idle store

Receipts age only up to the last change of a key (audit-2). Only the leader needs its time, so that is not stored: a state that was loaded waits for the next change.
Taking the time from the last receipt was tried first, and missed the changes that have none, such as a lease's expiry.
They age by the clock once there are over a million, or once some user may have used up their budget, so that a flood is still forgotten.

## A denial under a plain id

It now calls off every user's copies, as a `Resolve` of that id always has (weakened-a18). Whoever could cause the denial could call `Resolve`, so nobody gains a power. To answer with an error
that speaks of one copy would have hidden `permission denied` from every program that makes its own ids.

## Tests that changed

| test | now |
|---|---|
| `TestOnlyAUserWhoHadTheRightIsShownACompactedRevision` | `TestOnlyTheFirstCopysReadsAreShownOnceTheyAreCompacted`, `TestAReceiptWithoutASightShowsNothingThatIsCompacted`, and reusedid_test.go, which is unchanged |
| `TestPastPoliciesHoldFewCopiesOfARole` | No past policy is kept. |
| `TestAForgottenRequestIsTooOldAndNeverAppliedAgain` | It demanded that an idle store keep nothing. It now demands that after the next write. |
| `TestALockThatHasWaitedForLongerThanItsIDIsRememberedKeepsItsPlace`, `TestAStoredIDGivesTheFirstResponseUntilItIsTooOld`, `TestAnErrorAboutOneCopyGoesOnlyToACallerThatKnowsOfOthers` | A write follows the wait, so that the id is still forgotten. |
| `TestUnderAnIDThatNamesNobodyOnlyTheSameRequestIsACopy` | It demanded weakened-a18: that Alice's copy is applied after Bob's denial under a plain id. It now demands the refusal there. Its other five cases stand. |

## Second reading

**The tests.** Those that gained a write are as strict: each still demands that the id is forgotten. The deleted test's cases of another request are covered more finely than before, and past policies no longer exist.
The reversed assertion weakens no promise. It restores promise 26, and Bob could always do the same with `Resolve`.

**The exception to promise 27** only records what the manual of v0.4.0 already said. It left two things out, which it now has. A repeat that changed nothing gets the read's error, and no revision.
And a receipt of v0.4.0 is shown nothing compacted, where that release gave the response. That is a real loss for the ids that are remembered across the upgrade, and is the price of ending reuse-1.

**On real nodes,** 280 random transactions under ids, nested and with named revisions, were repeated at each of three nodes. They got their first responses after compactions, kills, a wiped disk, a stalled bucket, and users turned on and off.
Another request under their ids saw no compacted value. Of 40 that v0.4.0 had taken, all got their responses after the upgrade, and 35 lost them at the next compaction.

**On an idle store,** failed compares stop at 500,000 receipts and grants at a million. Together they take 57 MB of heap and 36 MB of meta, and one write lets them all go. Changes to roles have no bound, as before: each adds about 36 bytes until a key changes.
Those numbers are from the store alone. Real nodes, on a starved machine, took only 13,000 compares, 36,000 grants and 190,000 rounds of changes to a role. They stayed under 300 MB of the 512 that they were given.

[960](960-an-encoding-in-place-of-a-path.md) has the one bug that was found: a fresh id of package `client` could be too old for a `Campaign`.
