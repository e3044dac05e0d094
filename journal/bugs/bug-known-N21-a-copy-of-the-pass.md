# known-N21: a copy of a node's pass let a stranger join during an outage

**Found by** a review of the manual's limits against the promises. With `--succession`, and neither encryption nor a CA for peers, the file `pass` alone got through the peer port while the bucket was out.

**Cause.** Without the bucket, a secret on the disk is all that tells a node from a stranger. A node that restarts and a stranger with a copy of its disk show the same.

**Fix.** A node has a pass only where a copy gives nothing: with encryption or a CA for peers, which are kept off that disk, or where the network is trusted, with `--insecure-listen` or peers on loopback.
Any other node endorses no key, so its peers honour none. It deletes an earlier file, and says that it cannot be a guest.

**Cost.** Such a node waits for the bucket if it restarts in an outage, until it is given a CA for peers. Heirs are not affected.

**Test.** `TestANodeHasNoPassIfThatAloneWouldLetAStrangerIn`.
