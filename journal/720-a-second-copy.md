# A second copy that is only ever added to

The bucket was the only backup. A copy made by a store's own replication arrives out of order, takes damage and deletions along, and passes for the cluster once adopted.
The copy had to work where the destination forbids overwriting and deleting, and to be an exact prefix whenever its writer is killed.

## Options

Only the last was built. The numbers are worked out for a week of a busy cluster, which is 600,000 chunks, and were not measured.

| option | why not |
|---|---|
| A mirror: the same objects, and then the head. | It overwrites the head, and has the source's retention. |
| Numbered copies of each head, with all that each names. | Nothing can be restored until eight snapshots and hours of history have come. A new snapshot of 40 GB holds up every later head. Old damage in the source blocks it. Indexes are replaced within minutes, so it races the sweeper. |
| Numbered records of what each round added. | Opening it takes 600,000 gets, or else a tree of records, which is an index written a second time. |
| A read-only node that writes its own chunks and snapshots. | It would save downloading the source's snapshots, a fifth of the bytes. It needs a node's memory and disk. |
| **Chunks and snapshots alone, with the extent read from a listing.** | Chosen. |

Chunks' names already give their entries, and their footers the rest. So there is no record to keep in step, and no order among the puts but that a snapshot's description comes last.
A reader is shown a made-up head, so `restore`, `verify`, `inspect` and `undo` have no second path.
The price is a listing of every chunk at each start and each restore: 600 requests in a row for that week, or about a minute and a half.

## Smaller decisions

- The marker takes the name `head`, with a format that no head has. So v0.2.0 refuses the prefix too, and `init`, `import` and `recover` needed no new check.
- Ages count from when a snapshot was copied. By the entries' stamps, one leader with a clock in 1970 would have expired everything.
- The first draft read the source's head once in a single run. A put followed at once by a backup then lacked the put, so the run now waits for a head that vouches for the moment at which it began.
- After a recovery the source may name other chunks for the same entries. Cutting a chunk to fit was dropped for following every way through the names.
- The flag is `--keep`. `--retention` would have been set by the `CAIRN_RETENTION` of the nodes' environment file, which is two hours.
