# Z1: `request timed out`, though the outcome was at hand

**How it showed.** Found by a tester of the fix for [U2](bug-U1-a-write-behind-lists-at-a-proxy.md). A real proxy with 1 MiB in flight held one large response that was not read. Three transactions that each read 1.2 MB
then waited 20 s for room. One with a put was told that it was applied. One whose put was in a nested transaction was applied too, and one changed nothing: both were told `request timed out`.
So was every JSON write whose response found no room in the gateway, at a node or a proxy. That error is never false, but it leaves a stock client unable to tell what happened.

**Cause.** The proxy looked only at the top level of the first response, and the gateway looked for no revision at all.

**Fix.** Both look through nested transactions. A write that changed a key is told the revision. One that changed none is refused, as a list is. The gateway no longer puts words of its own before such an error.

A transaction that changed nothing has no receipt, so when the proxy asks again it may write after all, and that response may find no room either. To refuse it then would be a wrong answer.
So the proxy looks at every response that it drops. A repeat that is itself in doubt still ends as `request timed out`, as any write may.

**Tests.** In internal/server/proxy, `TestAWriteWhoseResponseNeverFindsRoomIsSaidToBeApplied` and `TestATransactionThatWroteNothingAndNeverFindsRoomIsRefused` failed before. So did
`TestAJSONTransactionWhoseResponseFindsNoRoomIsToldWhetherItWrote` in internal/server/etcdapi. `TestATransactionIsNotSaidToBeRefusedOnceItsRepeatHasWritten` fails if only the first response counts.

The first of these replaces a test of the same name, which had been loosened to pass with any revision, or with no error at all. It now demands both, of a proxy that is full by construction.
`TestAWriteWhoseResponseWaitsItsTurnIsAppliedOnce` had been loosened too, but still catches a second write. `TestAWriteThatIsAskedAgainIsAppliedOnceWhateverHappensMeanwhile` checks the exact revision again.

**Run again.** The three transactions are told `applied at revision N`, the same, and `too many bytes in flight`. Through a proxy with 2 MiB, during 10 kills and 5 pauses of nodes, 14,023 transactions
with large responses took 27,455 calls. None failed, and the store had each write once, at the revision that its caller was told.

**Cost.** None.

**Attacked** by a tester of the fix, on real nodes. Of 6,872 JSON transactions with large responses, at a node and a proxy while nodes were killed, 177 were told that they were applied and 124 were refused, all truly.
A second reader found the replaced test stricter than the old one.
