# known-N16: A quorum that `cairn recover` has given up goes on answering reads

**Open.** **Found by** a reading of promise 3's limit, and shown in the simulation.

**How it shows.** A quorum is alive, and cut off from the bucket. The operator gives it up, and waits out its outage lease. It confirms nothing more, but answers linearizable reads that lack the recovered cluster's writes.

**The two runs.** In the other, the bucket is merely out. The quorum gets no answer from it in either, and promise 34 has it answer reads for as long as that lasts.

**Weighed, and not built.** Reads could end with the outage lease, which a recovery waits for. That gives up a part of promise 34 to keep promise 3: after six hours of an outage, or after one `--lease` with `--outage-lease 0`, linearizable reads would stop.
Or a recovery could demand the operator's word that those nodes are stopped, and not offer to wait. Nothing helps if that word, `--assume-stopped`, is false.

**Test.** `TestAQuorumThatWasGivenUpAnswersNoRead` in test/sim is marked.
