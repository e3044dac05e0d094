Decision: the keeper deletes only objects that the checksum chain ties to its own history. 2027-01-05. Superseded by [180](180-the-clusters-id-in-every-name.md) and [186](186-no-older-builds.md).

# Whose object is it?

The keeper deleted every object of an earlier epoch that the head did not name. A cluster that had been founded over
another's objects therefore deleted them. Founding there is now refused ([100](100-a-lost-head.md)), but objects can still be
copied in, or a head copied over, and older builds have already made such buckets. Nothing in an object says whose it is.

| option | why not |
|---|---|
| The cluster's id in each name | Older builds work names out from the head, so a rolling upgrade would break |
| The id inside each object | It protects nothing that is already written, and costs a read for each delete |
| Stop deleting on seeing an object that contradicts the history | Objects below the floor contradict nothing, and one false alarm fills the bucket for ever |
| Delete only what this leader has itself seen named | Each failover would leak all the garbage that was waiting, which can be a whole retention step |
| **Follow the checksum chain** | Chosen. It needs no new format, and works on old buckets |

None but the last was built. The chain needs the footers of unnamed chunks. A keeper remembers those that it drops from the head
itself, so in steady running it reads nothing more than before. After a failover it reads two small ranges for each chunk that
was waiting to be deleted.

`go test ./internal/storage/archive -run AnotherClusters` copies a second cluster's objects in, before the floor reaches their indexes and
after it has passed them, through sixteen takeovers. At the end the bucket must hold exactly the named objects and the foreign ones.

The price is that it errs by leaking. A deposed leader's chunk that follows a failed upload has no link to the history. Nor have the
few chunks behind a hole, if a leader dies in the middle of a batch of parallel deletes. The leader logs how many objects it has
left alone.

We first thought that a chunk is ours if the position that it follows is ours. Every cluster's first chunk follows the same
origin, so that would have claimed the whole of any foreign history.
