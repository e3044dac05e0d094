*From a branch that never landed. Not ported.*

# The guards that a heap of values needed

Decision: a deletion stays one record, and of the guards around huge records and old states only the sharing of events stays. 2027-01-05. Stands.

Values [left the heap](200-values-leave-the-heap.md), but most of what had guarded it stayed. We took each out, and ran the tests that it was added for.

| guard | verdict | what showed it |
|---|---|---|
| `archive/large.go` | Gone [earlier](202-values-in-the-bucket.md). | |
| `history/hold.go` | Gone. A `RangeStream` asks for its revision before each message, as a [paged list](230-a-list-that-lasts-minutes.md) does. | `TestStalledListsDoNotKeepACopyOfTheDataEach` passes. |
| `sharedBase` | Gone. A reader of the past keeps no more alive than a reader of the present, and kept views are measured together. | `TestManyListsOfThePastStayWithinTheMemory` passes. |
| `rpc/pieces.go` | Gone. It saved copying values that the store had anyway. A response is now in memory twice while it is encoded, and one client's limit bounds it. | `TestSmallNodesKeepEveryPromiseWithinTheirMemory -full` passes, with 460 MiB at most of 512. |
| `watch/shared.go` | **Stays.** | Without it `TestSlowWatchersThatReplayAHugeDeletionShareOneCopyOfIt` fails, since streams are reset for want of memory. |

## A deletion of a million small keys

It stays one record. The record names only keys and small values that the state had, so the quota on those bounds it, and it stores at most 2 MiB of large ones.
A record that spanned blocks would not remove `watch/shared.go`. A revision reaches a watcher in one message unless it asked for fragments, and the message
begins with its length. So every slow watcher needs all the events until it has read them, and either they share one copy or each reads the bucket twice.
Sharing is 80 lines. Refusing such a deletion would break clients of etcd.

## One wait for the permit

[154](154-what-the-second-reader-left.md) kept a second wait, in the S3 transport, since a head's guard failed at every stall. A head's permit now keeps its epoch
through a stall, as that for data does, so one guard waits for both. The simulation never had the transport's wait, and now runs the one that ships.

## An overtaken stream

A `RangeStream` or a snapshot of the present could end as compacted, though its client had named no revision. Both now begin again if they have sent nothing,
which for a snapshot is always. A stream that has sent keys cannot change its revision. The bucket drops values only behind a compaction, so the error is
then true, and etcd ends such a stream with it too.
