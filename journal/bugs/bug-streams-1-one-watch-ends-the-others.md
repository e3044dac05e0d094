# streams-1: telling etcd's Go client why one watch had ended harmed its others

This is also streams-2, streams-3, streams-4 and streams-5. streams-4 is open in part.

**Found by** an independent test of the fix for [known-J16](bug-known-J16-a-channel-is-closed-with-no-error.md), with real processes.

| id | how it showed |
|---|---|
| streams-1 | A watch needed a damaged previous value. It resumed from before the revisions that the node would refuse, so it hung, and its client opened 197 streams in 25 s. |
| streams-2 | One watch lost its right. The others could not be resumed, since their token had expired. |
| streams-3 | One watch lost its right just before a compaction. Of 100 quiet ones, 30 ended as compacted, and 86 through a proxy. |
| streams-4 | A watch that needed a damaged chunk was resumed first, at another node. It was alone there, so that stream ended with `DataLoss`, and so did the watches that were yet to be resumed. |
| streams-5 | One watch lost its right, and the password was set again just after the client had signed in. All the others were refused. |

**Cause.** That fix ended the whole stream for one watch. A running watch needs no good token and outlives a compaction, and one that etcd's client resumes does neither.

**Fix.** The fix is undone, for damage and for a lost right. The one watch is canceled, and a stream remembers its own damaged watches, to refuse the next attempt.

**Turned down.** To mend each case. A wider refusal would cure streams-1, and a last notice to every watch would narrow streams-3. But a compaction can always pass that notice before the client is back, whatever ended the stream.
A channel that is closed with no reason harms only a watch that had to end anyway.

**Cost.** known-J16 is open again.

**Tests.** In internal/server/proxy, these failed before: `TestDamageLeavesTheStockClientItsStreamAndItsOtherWatches` (1 and 4), `TestALostRightEndsNoOtherWatchOfATokenThatHasExpired` (2)
and `TestALostRightExposesNoOtherWatchOfTheStockClient` (3 and 5). The three tests of the undone fix are gone, and `TestAStockClientThatIsMadeToResumeGetsNoWriteFromBeforeItsWatch` ends its stream by a password.

## Where a stream is new, or is resumed for another reason

**streams-4.** Damage ends a stream that has no other watch, as in 13136ef0. The client asks for one watch at a time, and gives that error to all that wait their turn.
A node now ends that client's stream only once it has asked for no watch for 3 s. If another comes, only the damaged one is canceled. So a lone watch is told up to 3 s later.
`TestDamageEndsNoWatchThatTheStockClientHasYetToAskFor` failed before, by each route.

To end the stream as `Unavailable`, and refuse the watch as it resumes, was turned down. Every node would have to remember the watch, and one that forgot would send the client round without end, as in streams-1.

**Still open:** a watch whose request crosses the end of the stream gets that error too. `TestDamageEndsNoWatchWhoseRequestCrossesTheEndOfItsStream` is marked.
Never to end that client's stream was tried. A lone watch then gets a closed channel and no reason, which is worse than an error for a sound one.
A client that has no more to ask and one whose request is still on its way look alike to the node, however long it waits.

**streams-5.** [A new password ends a stream](bug-weakened-37-a-watch-outlives-its-password.md), and a second could end the token with which it was resumed. Its watches were then refused.
A node or a proxy now ends that client's stream in place of such a first answer, and the client signs in again. One with a fixed token would go round without end, so each process does that for one second for the tokens of one password.
Such a client is told a second later. `TestAStockClientsWatchOutlivesAPasswordThatIsSetAgainTwice` failed before, at nodes and through a proxy. `TestAStockClientThatCannotSignInAgainIsToldThatItsTokenHasEnded` has the fixed token.
