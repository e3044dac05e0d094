# vouch-1: with tens of gigabytes no peer vouched, so each stop read the whole bucket

**Found by** [the last run at full size](../1231-the-last-run-at-full-size.md). It is known issue 56.

**How it showed.** With 41 GB a full node left the cluster in 11 to 13 s, and exited after 115.

**Cause.** A node stops at once if another says that it stays, and has read every live value from its own disk. That had to fit one call, with 2.5 s for the reading.

**Fix.** A new call asks for the values from a bookmark on, and is repeated until one peer has read them all. The leader is asked last. A peer reads on half of its processors.
The check of the bucket goes on beside that, and whichever proof ends first lets the node go. v0.5.0 answers the new call with nothing, which proves nothing.

A first version had only a key for its bookmark. But the transport repeats a call at the process that has replaced the one that it asked, so a node with a new disk could have finished
the proof that the old one began. A bookmark now names its process. Each piece also ends with the check that the peer is not stopping.

**Tests.** `TestAReadInPiecesMissesNoValue` in `history`. `TestANodeVouchesOnlyByVouchingForEveryPiece`, `TestAProcessDoesNotFinishTheProofThatAnotherBegan` and `TestOnlyAProofEndsTheReadOfTheBucket` in `node`.
No kept test has real processes vouch in pieces, since that takes gigabytes or depends on speed.

**Cost.** One peer reads all its values for each stop, where it gave up after 2.5 s.

**What is left.** The stop still grows with the data, by what a peer's disk takes to read it, so issue 56 stays, restated. It has not been timed with 41 GB. Each peer is tried once.
