# known-F51: another user can stop a write whose request id names nobody (open)

**Found by** a test of an earlier fix, and shown again with real processes. [Its first page](bug-F51-a-stranger-stops-a-stored-id.md) narrowed it.

**The two runs.** Bob resolves an id that names nobody, and of which the cluster has no record. Then a write arrives under it as Alice.

1. Bob has read Alice's id, and wants to stop her. Her write must be applied.
2. One program sent both, and its certificate was replaced between them. It was told "never", so the write must be refused.

Every node sees the same in both. To apply the write makes "never" false in the second run, which is a wrong answer. To refuse it is this bug, in which every answer is true.
The same two runs hold if Bob makes the very same request first: there the price would be a write that is applied twice.

**An attempt: refuse such ids while there are users.** Then neither run can begin. With three lines in `allow`, eight more tests of internal/server/etcdapi failed, as they should. It refuses every write of a program that follows the manual's
"In another language", and `WithID` wherever package `client` cannot see its user: with a token from a dial option, or behind a proxy that lends its identity. That ends promise 101 for all of them.
What they would gain is safety from a user of the same cluster who learns 128 random bits before the write lands. It was not kept.

**What is left to try.** The refusal, once `NewID` can ask a node for its caller's name, and with a release in which such ids only cause a warning.

A second reader refuted the argument for `Resolve`: Bob need not be told "never". A node could refuse only the `Resolve` of a plain id of which it has no record, and no write would be refused.
The half about the same request stands.

**An attempt at that.** Only root was told "never" of a plain id with no record. The marked test of `Resolve` then passed, and that of the grant still failed. Five others failed, among them `TestASenderIsToldNeverOfItsOwnWrite`.
A sender whose write was lost on the way has no record either, and that is the very case for which `Resolve` exists. Every such sender would be left in doubt, to close one of two ways in which a stranger stops a write. It was not kept.

**What avoids it.** Name the sender in the id, as package `client` does when it can.

**Tests.** `TestAStrangerDoesNotCallOffAWriteUnderAnIDThatNamesNobody` and `TestAStrangerDoesNotStopAGrantUnderAStoredIDThatNamesNobody` in internal/server/etcdapi are marked.

## An attempt: keep each user's plain ids apart

With formats free to change, the leader was made to scope a plain id by its authenticated sender alone ([the patch](bug-known-F51-each-user-apart.patch)). The marked test of `Resolve` passed. Eight other tests of internal/server/etcdapi failed:
a put was applied twice when its client's certificate changed, and writes were applied after "never" and after a denial. That trades a true refusal for wrong answers, so it was not kept.

The marked test of the grant still failed, with `lease already exists`. A node makes the lease's id from the request's nonce, so whoever knows the nonce can take that id first. By reading, that holds for an id that names its sender too.
Such a stranger could as well revoke the lease while it has no keys.

## Why no program can notice

Call the id *x*, and let it name nobody. In both runs below the cluster first gets `Resolve(x)` with Bob's credentials, and later a write under *x* with Alice's. No other message mentions *x*.

1. One program sent the write as Alice, lost the connection, had its certificate replaced by Bob's, and asked. The write was held up in the network.
2. Bob is a stranger who has read *x*, and Alice then sends her write.

The nodes get the same bytes in the same order, whatever they store, so they do the same in both. If Bob is not told "never", the sender of run 1 is not told its outcome, against promise 101.
If he is, and the write is applied, "never" is false in run 1, against promise 28. If he is, and the write is refused, that is this bug in run 2. Only the last gives no false answer and leaves nobody in doubt.
With the write itself in place of `Resolve`, the choice is between this bug and a write that is applied twice.

The one way out is to refuse plain ids while there are users, which also ends promise 101. A name in the id makes the two runs differ.

## Second reading

**The proof stands.** The one answer that it leaves out, to tell Bob that the outcome is unknown, is the attempt above, and leaves every honest sender of a plain id in doubt. No state that a node could keep makes the two runs differ.
It needs a user of the cluster who has read the id, and every answer stays true.

**The lease's id was a bug of its own, and is fixed:** see [961](../961-a-spare-lease-id.md). It held for named ids too, as the attempt suspected.

**A name does not avoid all of it.** If Bob applies any write under the same nonce, Alice's write is still applied. But if hers is lost or refused, she is no longer told "never": she gets `PermissionDenied`, and stays in doubt.
The manual has a caller add the name to an id that was sent without one, so Bob's record may be her own copy, taken for another user. Those are two runs with the same bytes again, and "never" is false in one.
`TestAStrangerDoesNotLeaveTheSenderOfANamedIDInDoubt` is marked.
