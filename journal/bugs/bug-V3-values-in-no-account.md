# Values that were loaded in no account

V3, W5, W6, W8, S4, S5, V4, W7, S13

**How it showed.** On nodes of 512 MiB, fifty tiny compares took 2.2 GB, and so did Kubernetes' own updates across a failover. Unread
observers, streamed lists and reads of 31 KiB did the like (V3, W5, W6, W8, S4). Yet half of an honest client's 32 large lists were refused (S13).

**Cause.** Each path charged for itself, and several still took a value to be shared with the store, as it was before large values left the heap.

**Fix.** `Server.build` is the only source of a loader for a call, and that loader charges before it loads. The room stays with the call
until its response is written. If there is none, the response is dropped, waits in its client's line for all that it had come to, and is
built again. So nobody waits while holding values or a turn at the processors. Requests hold bytes too, and could fill the share that their
own responses wait for, so the first in each line may overdraw: see internal/base/quota/room.go.

Three more had causes of their own.

- **S5.** A transaction that waits is twenty times its size on the wire. It is now charged for its operations.
- **V4.** Each reader of the bucket has its own buffers. Those who load values now take turns, as readers of the past do.
- **W7.** A short page of the past works out all that changed in its range. Any range at a revision that has left memory now passes the queue for
  reads of the past. Readers of one revision share one view, and streamed lists keep no view alive that 16 newer ones have displaced.

**Turned down.** Waiting inside the loader: two responses that each have half of their values wait for each other.

**Tests.** In internal/server/etcdapi, `TestValuesAreChargedBeforeTheyAreLoadedAndCallsWaitForRoom`, `TestAProclamationThatIsNotReadCountsAsBytesInFlight`,
`TestATransactionThatWaitsIsChargedForItsDecodedSize` and `TestShortPagesOfThePastTakeTurns`; internal/base/quota/room_test.go; and in internal/storage/history,
`TestThoseWhoLoadValuesFromTheBucketTakeTurns`. `TestResponsesThatAreNotReadCountAsBytesInFlight` still demands its refusal, which now follows a wait.

**The original reproductions** pass, with no honest call refused. The peaks are 119 to 441 MiB of 512.

**Cost.** A response that has to wait is built twice, or a few times. One that is refused for want of room is refused after 20 s, not at once. Responses may
hold three quarters of `--max-inflight-bytes` beyond it. A node that lacks its values serves wide reads four at a time. Transactions of many operations
reach the limit sooner.

**Attacked.** Twelve more kinds of unread response were piled up, and judged by peak resident memory: see [D1 to D3](bug-D1-responses-in-no-account.md) for those that broke it.
Under a limit of 8 MiB, 16 clients made 5,591 transactions that read 1.6 MB, their own put, its previous value and a nested compare, beside 8 that kept giving up. No answer was wrong,
none was refused, and all room came back. The short form of test/abuse passed 4 of 4 on two cores under the race detector, and 5 of 5 without it, at 183 to 235 MiB of 512.
