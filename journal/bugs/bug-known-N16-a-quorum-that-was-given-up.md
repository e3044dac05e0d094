# known-N16: A quorum that `cairn recover` has given up went on answering reads

**Found by** a reading of promise 3's limit, and shown in the simulation.

**How it shows.** A quorum is alive, and cut off from the bucket. The operator gives it up, and waits out its outage lease. It confirms nothing more, but answers linearizable reads that lack the recovered cluster's writes.

**Cause.** The outage lease ended writes, and nothing ended reads.

**An argument that failed.** This page once said that the quorum cannot tell this from an outage, in which promise 34 has it answer. **A second reader** found that no proof: it sets promise 34 against promise 3, which is the brief's.

**Fix** (`protocol/readlease.go`). Without the bucket, the voters vouch for reads only during a read lease, and a recovery waits that out. It is the outage lease, or six hours if that is longer.
A quorum that was away for a leader lease loses it, as it does the outage lease: the manual lets an operator count frozen nodes as stopped, and those answered stale reads when they woke.

**Weighed.** To end reads with the outage lease itself: with `--outage-lease 0`, any outage of 15 s would stop them. Never to wait, and to demand `--assume-stopped`: an operator who cannot reach the nodes would have no safe way.

**Cost.** Linearizable reads stop after six hours without the bucket, or once the quorum has been away for a `--lease` in an outage. With a shorter outage lease a recovery now waits six hours, unless it has `--accept-stale-reads` or `--assume-stopped`.
Nodes of an earlier release have no read lease.
That cost breaks promise 34, so it is an open bug. It first stood as a limit of that promise, which was wrong. `TestReadsGoOnHoweverLongAnOutageLasts` is marked.

**Tests.** The stories of readlease_test.go in test/sim, with three planted mistakes, and test/model/outage. `TestARecoveryOutlastsTheReadsOfAQuorumUnlessStaleOnesAreAccepted` in internal/tool/recovery.
`TestNodesThatWereGivenUpAndWakeWithoutTheBucketConfirmNothing` in test/recovery has real processes. The six hours were not run with them.
