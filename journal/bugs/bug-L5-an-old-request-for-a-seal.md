The rest is mended by [440](../440-a-takeover-in-two-trips.md).

# L5: an old request for a seal closed an epoch in an outage

**How it showed.** A request for a seal spent seconds in a slow stream, and arrived while the bucket was down and the leader stalled. The voter obeyed, the leader stepped down, and reads stopped until the bucket was back.

**Cause.** Only the sender [tries the bucket](bug-K1-a-hiccup-in-an-outage.md), and its trial was as old as the request.

**Fix.** A request whose head is from before the last flush is ignored, unless the receiver could ask for seals itself. That stops no takeover, since a bid from that head would lose.
If nothing has been flushed since, an old request still counts.

**Test.** `TestARequestForASealFromBeforeTheLastFlushIsIgnoredInAnOutage` failed before, and has a planted mistake.
Two earlier fixes that had no test now have a story and a planted mistake each: `TestAPetitionEndsWithTheProcessThatMadeIt` and `TestASuccessorsRecordTellsOfItsEpochAtOnce`.

**Cost.** None.

**Still open.** `TestAnOldRequestForASealIsIgnoredInAnOutageThoughNothingWasFlushedSince` shows the idle case, and is marked as expected to fail.

**Tried.** With every request obeyed only by a node whose own trial has landed, that story passes. But a takeover then waits for the slower of two trials, which broke the limit of
`TestASilentLeaderIsReplacedAfterTheLeaderTimeout` (730 ms, over 715), and one voter that is cut from the bucket would block it. A request that repeats a number from its receiver's latest stance would cost neither.
That changes two messages and `cairn recover`, and leaves [K1](bug-K1-a-hiccup-in-an-outage.md)'s window, so it was not built.
