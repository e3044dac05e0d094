# C2: A start on another cluster's bucket rewrites a crashed node's manifest (open)

**How it shows.** A node is killed, and started with the `--bucket` of another cluster. It refuses, as it should. But promise 43 and [the format](../docs/formats/wal.md#the-manifest) say that the
directory is left as it is, and its `manifest` has changed. No segment has, and after a clean stop nothing does. No harm is known.

**Cause.** `join` opens the log before it has read the head, since what it asks of the bucket depends on the log. Opening writes the manifest. `Abandon` takes the new incarnation out again,
but the manifest then vouches for the batches that were written since the last one, as after a clean stop.

**What was tried.** No fix. The one to try is to put off the first write of the manifest until `Bind`. That moves the write that makes a crashed log durable, so it risks more than the bug does.

**Test.** `TestDataDirectoryOfAnotherClusterIsLeftAsItIs` in test/e2e. It needs `-known`, because a manifest that the node happened to write after its last batch would hide the bug.
