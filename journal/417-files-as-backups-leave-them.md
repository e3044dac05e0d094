# 417. An import takes files as backups leave them

**The problem.** With `--allow-no-hash`, a database that was cut short was imported with the end of a value zeroed: bbolt maps the file, and the rest of its last page reads as zeros.
A zipped snapshot was refused as having no hash, which led the operator to that very flag.

**Damage.** Both of bbolt's headers must pass their checksums, and the file must hold all the pages that they count. bbolt itself takes the older header if the newer is damaged, which would silently drop a transaction.
Each key must agree with the revision that it is stored under, revisions must be in order, and leases, users and roles must be under their own names.
I read `Tx.Check` and left it out. etcd stores no free list, so bbolt builds one in a goroutine of its own, where a bad page ends the process.
I thought that enough, and then flipped bits in the first 48 bytes of each page. Seventeen flips silently dropped one to three of 300 keys, before another made bbolt loop until its memory ran out.
So a file without a hash now has its pages walked first: each is reached once, and its items lie end to end.
A changed byte inside a key or a value cannot be told without a hash, and the guide says so.

**Packing.** The kind is taken from the first bytes, since k3s and RKE differ in their names. Layers are undone in one pass, and only a zip and the database itself go to `$TMPDIR`.
Each compressed stream is read to its end, because a tar ends before gzip's checksum does. xz and lz4 would each need a dependency, and are only named.
The tests make their own archives. None was made by k3s or RKE.
