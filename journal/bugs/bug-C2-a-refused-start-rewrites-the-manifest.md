# C2: A start on another cluster's bucket rewrote a crashed node's manifest

**Found by** the check of the promises.

**How it showed.** A node was killed, and started with the `--bucket` of another cluster. It refused, as it should. But promise 43 and [the format](../../docs/reference/formats/wal.md#the-manifest) say that the
directory is left as it is, and its `manifest` had changed. No segment had, and after a clean stop nothing did. No harm is known.

**Cause.** `join` opened the log before it had read the head, since what it asks of the bucket depends on the log. Opening writes the manifest. `Abandon` takes the new incarnation out again,
but the manifest then vouches for the batches that were written since the last one, as after a clean stop.

**Fix.** If the manifest names a cluster, the head is read once before the log is opened, and the log refuses another cluster before it writes. Nothing else goes by that read.

**Turned down.** Putting off the first write of the manifest until `Bind`. That moves the write that makes a crashed log durable, so it risks more than the bug did.

**Test.** `TestDataDirectoryOfAnotherClusterIsLeftAsItIs` in test/e2e, which showed the bug.

**Cost.** One more read of the bucket at each start. While the bucket is down, a node says only later that its directory is in use or unreadable.
A start that is refused for another reason, such as an empty bucket, still writes the manifest, which then names the same entries and incarnations.

**Attacked** at a30f388. Three killed nodes were started after the head of another cluster had been copied over their own. Each refused, with its manifest unchanged, and with the right head back they had every write.
