# L11: a watch stream starved behind unanswered calls

**How it showed.** A client had thousands of requests outstanding on a connection that was full. Its watch stream got one response each time that all of them had been answered, so a watch could wait for over a minute. No event was lost.

**Cause.** Calls waited for room in one queue, and a stream went to its back after each message.

**Fix.** Streams and other calls have a queue each, and share the connection's bytes evenly (`rpc/line.go`).

**What would not do.** Taking turns by message. Each small answer would then wait for 128 KiB of a replay.

**Tests.** `TestAStreamDoesNotWaitForEveryUnansweredCallBeforeEachMessage` failed before: all 200 calls were answered while the stream sent 20 messages. `TestSmallAnswersDoNotEachWaitForAPieceOfALargeStream` guards the other side.
The overload that first showed it was not run again.

**Cost.** Not measured. The order changes only while a connection is full.

**Attacked.** Up to 41 streams and calls shared a connection with windows of 64 KiB, with messages of up to 200 KB, and a third of them were cancelled at random. In 120 rounds under the race detector none hung,
and every message came whole and in order. By reading, each change of whose turn it is wakes that call. The first test fails with a single queue.
