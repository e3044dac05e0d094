# reuse-1: a request id that was used again could read a compacted value

**Found by** a reading of the code, and then run with a real node. 13136ef0 does the same.

**How it showed.** Alice puts a key of her own under an id. Root replaces a secret, compacts, and only then lets her read that key. Under the same id she sends a transaction that also reads it, and gets the old value.
There were two more ways. She could name any older revision that the node still had in memory. And if she had written over the secret without the right to read it, she could ask for `prev_kv`.

**Cause.** A repeat's response is built from the copy at hand, at the first copy's revision, [even if that is compacted](bug-weakened-a20-a-repeat-after-a-compaction.md). Only her present rights were checked.
`Lock` and `Campaign` take the same path. `Resolve` and the other repeats show no values, and a proxy keeps no responses.

**Weighed.**

| option | why not alone |
|---|---|
| Show nothing compacted, or only if no rights have changed. | Honest repeats would lose promise 27. |
| Go by her rights at the first copy. | No snapshot has them, so honest repeats would fail at a node that has restarted. |
| Go by a digest in the receipt. | Old receipts may have none. It has 63 bits, so about 2^32 hashes give two requests that share one. |
| Store a longer digest, or past rights. | It takes a new format, and does nothing for old receipts. |

**Fix.** `State.OldestShown` bounds all three ways. A state keeps its last 16 policies in memory, and goes by the one that held at the first copy. If it lacks that, it goes by the digest.
The leader now puts a digest in every user's receipt whose response shows keys. The field was there, and 13136ef0 takes the new values for no request's, so no version changed.

With three real nodes, 81 of 81 such requests leaked, and 54 after a restart from a snapshot. Now none does, on receipts of 13136ef0 either. All 108 honest repeats get their first response, before and after the restart.

**Cost.** The leader hashes those transactions, and their receipts grow by about 10 bytes.
A node that lacks both the policy and a digest tells an honest repeat only its revision, once its reads are compacted. That takes a first copy that was sent with authentication off, or to a leader of 13136ef0 under an id that names its user.

**What is left.** At a node that lacks the policy, two requests that were prepared to share a digest would still show the first one's own revision. No such pair was computed.

**An independent test of the fix** found three things with real processes.

- sight-3: it first kept 256 policies, on the belief that they shared their memory. With a role of 6,000 prefixes a node's heap was 534 MiB, against 80 before. Hence the 16.
- sight-1 (open): the cost above also fails a repeated `Lock` or `Campaign`. The fix was kept, since that error is true and a leak is worse.
- sight-2 (open): after `auth disable`, anyone can still read by a reused id a compacted revision that the node has in memory.

**Tests.** `TestAReusedIDShowsNoValueThatWasCompactedBeforeItsUserMightReadIt` and `TestARestartedNodeShowsACompactedValueOnlyToTheRequestThatReadIt` in internal/server/etcdapi failed before.
`TestOnlyAUserWhoHadTheRightIsShownACompactedRevision` in internal/kv/store has the snapshots, the old receipts and a shared digest.

## The ending

The policies and the short digest are replaced by [935](../935-what-a-repeat-may-see.md), which also ends sight-1 and sight-2. These failed before, in internal/server/etcdapi:
`TestAReusedIDShowsNoCompactedValueWhileAuthenticationIsOff`, `TestARepeatGetsItsResponseThoughItsFirstCopyCameBeforeAuthentication` and `TestARepeatedLockKeepsItsPlaceThoughTheHistoryOfItsPutIsGone`.
