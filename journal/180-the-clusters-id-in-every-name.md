Every object but the head has its cluster's id in its name, and an older bucket or disk is refused. 2027-01-05. Stands.

# The cluster's id in every name

## The problem

Nothing in an object said whose it was. [Page 101](101-whose-object.md) turned down the id in the name so that older builds could
go on working, and had the keeper and `cairn recover` work out an object's owner from the checksum chain. A review then put two
clusters' objects in one prefix and deleted the head. `recover` took the wrong cluster, and named neither.
`go test ./test/recovery -run TwoClusters` does the same: at e9d9fb2 the command succeeds, with the stranger's history.

## The options

| option | what it costs |
|---|---|
| Mend the inference | It was 267 lines (`owner.go` and `rival.go`), and has nothing to go by once the head is gone and both clusters have left records |
| The id in each name, and read both layouts | The inference would have to stay, for the old names |
| **The id in each name, and refuse the old layout** | Chosen. No build has been released, so nobody is owed a rolling upgrade |

The id is a folder under each kind, as in `chunks/<cluster>/`, so a listing returns one cluster's objects alone. The head keeps its
one name: two clusters in a prefix must contend for it, not live side by side unnoticed.

## An older bucket or disk

Each is refused with an error that points to `etcdctl snapshot save` and `cairn import`. Two things had to change for the refusal to leave it as it was.

- A starting node probed conditional puts, which writes, while it read the head. It now reads first.
- An old prefix without its head has no object in any cluster's folder, and so would look empty. A prefix that holds only names which this build
  does not make is now refused.

`go test ./test/recovery -run OldBucket` compiles e9d9fb2 and makes a bucket and a disk with it. It runs `serve`, `recover`, `import`, `restore`,
`verify` and `status` on the bucket, with its head and without, and compares every byte afterwards. Then it carries the keys across, with their revisions.

## What is left

A copy of a bucket has the same id, so this does nothing about two branches of one cluster: see [181](181-a-recovery-that-refuses.md).
An interrupted `import` or `restore` leaves its objects under an id that no keeper will ever sweep.
