# fringe-6: an embedded node with a relative `DataDir` ended when its host changed directory

**Found by** an independent test of the clients, with real processes.

**How it showed.** Half a second after `os.Chdir`, the node stopped, and said that its lock had been deleted. No write was seen lost.

**Cause.** Package `embed` passed its paths on as they were.

**Fix.** `Start` makes the directory, the key file and the TLS files absolute.

**Cost.** None is known.

**Test.** `TestANodeStaysInItsDirectoryWhenItsHostMoves` in embed failed before.
