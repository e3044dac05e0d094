A log that has filled its disk is emptied by renaming its manifest, once the bucket has all of it. 2027-01-05. Stands.

# A disk that the log filled

The way back from a failed write was to replace the whole log: write a new segment, write a new manifest, and then delete the
old segments. On a full disk the first step fails for ever. Starting a node writes a manifest too, so it could not restart.
Our tests had missed this because their "full disk" was an injected error that the test itself took away.

    go test ./test/faults -v -run DisksThatTheLogFilled    # a 60 MB tmpfs for each node; needs the right to mount
    go test ./internal/storage/wal -run 'Full|Filled|Fills'        # memfs, which now has a capacity

Before, a running node had not mended two minutes after the bucket had everything, and all three killed nodes exited at
start. Now each story takes 11 s from the cluster's start to its last check.

## The options

Only the last was built. The others fail on paper.

| | why not |
|---|---|
| Keep a reserve file, and delete it when the disk is full | Another writer can take the space first, and a directory that an older build filled has no reserve. |
| Punch holes in spare segments | There may be none, and not every file system can. |
| Delete the segments, and then write | A crash between the two looks like damage, so the disk forgets its incarnations. Full disks come to all nodes at once, and so may a power cut. |
| **Rename the manifest, delete the segments, and then write** | |

A rename needs no block. Under its other name the manifest still names the node, the cluster and the incarnations, and says
that the log is empty. That is as true as any trimmed log, provided that the bucket has all that the old log held. So the log
is emptied only if it ends no later than the new one's base. That moment always comes, because a failed log stops growing and
the leader flushes from memory.

The danger is a renamed manifest that lingers: the later loss of the real one would then pass for an empty log, and the node
would vouch for the absence of entries that it had acknowledged. So it is durably removed before anything counts as synced. A
test cuts the power at each operation and then checks for that.

## Starting on a full disk

`Open` now succeeds without recording the new incarnation, and says so. The node starts as one whose disk has failed. It answers
seals from the entries that it found, which a cluster that lost power with full disks needs, and acknowledges nothing until a
replacement has recorded it.

That changed the contract which the log's crash tests check. They required every incarnation whose `Open` succeeded to be
remembered, and `TestReplaceIsTheWayBackFromAFullOrFailingDisk` failed. For an `Open` that reports a full disk they now require
that appends are refused, and that the incarnation is remembered from its first successful `Replace`. Their seeds and steps are the same.

## Who else uses the disk

The cache could take 8 GiB whatever was free. It now keeps 128 MiB free, and shrinks as the log grows. Filling a spare segment
could take the last block from under an append, ten times a second; it is now skipped unless there is room for two.
