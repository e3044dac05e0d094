# etcd's snapshot files: live keys only, built by bbolt on disk

**The problem.** People adopt a store only if they can bring their data and leave with it, revisions intact.

**History is not carried.** Replaying etcd's versions as entries would let older watchers resume. But etcd's compaction
leaves the revision at its edge without the versions that it replaced, which our chunks must have, and going out, hours
of history do not fit etcd's quota. Clients already handle compaction, so both ways arrive compacted. Not built, so not measured.

**The file is built by bbolt**, in a file without a name, 16 MB to a transaction. Writing bbolt's pages ourselves would
need no disk and start sending at once, but means owning a second implementation of someone else's format. The library
proved fast enough that we did not try. With 600,000 keys of 6,700 random bytes
(`go -C test/compat test ./migration -run FullSize -v -full`, one run, on a shared 32-core machine):

| | |
|---|---|
| the file | 4.93 GB |
| `etcdctl snapshot save` | 16.0 s; the node's peak memory went from 4.67 to 5.34 million kB |
| `cairn import` | 23.8 s: about 4 to check the hash, 4 to read, and the rest to upload |

**Leases go out without their remaining time**, though the format has a field for it. From reading etcd's lessor: unless
lease checkpointing is on it never clears that field, so every later renewal would be for the remainder, not the TTL.

**The revision is not always that of the newest key.** The last change may be a deletion that compaction has removed,
and `etcdutl snapshot restore --bump-revision` leaves a version with no key. So the reader takes the highest of all
versions and both compaction marks, and the writer sets the marks. The tests end with a deletion, and with a bump.
