# copies-M2: A full node's disk that was started with --light lost the only checkpoint

**Found by** an independent test of last copies. Two voters had no room for a checkpoint, and the bucket had lost its objects. The third node was started with `--light`, and deleted its checkpoint a second after it began to serve. After a kill of all three, no key was left.

**Cause.** The checkpoint went as soon as the protocol said that the node was ready, which says nothing of the bucket.

**Fix, cost and tests.** See [copies-M1](bug-copies-M1-a-light-node-dropped-the-last-values.md).
