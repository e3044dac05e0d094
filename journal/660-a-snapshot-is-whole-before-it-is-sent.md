# 660. A snapshot is whole before any of it is sent

## The problem

[532](532-a-snapshot-sent-as-it-is-made.md) streamed the file, and weakened promise 38: with a full cache, the call failed if the bucket dropped a replaced value
while the client read. A cache that was wiped or rotted in mid-call had the same effect, which the limit did not say.

## The options

| option | against |
|---|---|
| Copy only what the cache has no room for | It does nothing for a wipe in mid-call. |
| Copy a value when it is replaced | A node that is paused or cut off hears of that too late. |
| Have the bucket keep the values | A new kind of object, and a `--read-only` node cannot write it. |
| **Make the whole file first, as v0.2.0 did** (chosen) | It needs room again, and the first byte comes later. |

Only the last was built. A file of up to a quarter of its client's bytes in flight waits in memory. A larger one waits in a file without a name, with a checksum for each piece.
If a value is lost before that is whole, nothing has been sent, and the node begins again.

**What is left.** v0.2.0 refused the call if the disk had no room or hung. We send the file as it is made then, which can fail as in 532. A node with no room in memory
or on its disk has nowhere to keep a value that the bucket drops.

`TestASnapshotThatHasBegunOutlivesACompaction` keeps its case, now with no room for the file, and has five more. Without the holding, the first that ran failed with "the revision has been compacted".

## Why it is slower than etcd's

532 called it level, from one run on a busy machine. **That was wrong.** For 60 MB, on a machine that ran nothing else, one run each:

| | Cairn | etcd |
|---|---|---|
| before | 425 ms | 206 ms |
| whole first, with the claim beside it | 450 ms | 206 ms |

The node's CPU is about 100 ms a call. Our first guess was HTTP/2's flow control. A trace showed nine tenths of the handler's waiting in `FileRevision`: a get and a conditional put of
the ledger ([406](406-blocks-of-revisions.md)), at 50 to 300 ms each. The claim now runs while the file is made. Only the last version and two marks hold the revision, and a padded
varint fixes their size. That about pays for holding the file back. It should hide the claim altogether from a few hundred megabytes on, which was not timed.

Claiming revisions ahead, or several at once, would win the row. It would help only calls that come within moments of each other, or else give a newer file a lower revision. Not built.
