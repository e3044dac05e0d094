# known-N3: One passing error let histories share revisions

**Found by** a reading of the limits in docs/operate/revisions.md. The last two cases came from testers' readings of the code. Each was then shown by a test.

| how it showed | fix |
|---|---|
| A restored cluster failed once to reach its family's ledger, and left the family for good. A restore whose source failed once chose at random. | The error is returned. A leader tries again, and a snapshot file changes no ledger. Only a ledger that is gone, `--accept-shared-revisions`, or hours of failures end the tie. |
| A cluster that had left stretched its own block by 2 × 10^12, straight over its siblings'. | Its block stays as it is. At the end it jumps, to a random place far above. |
| One read of a ledger that changed on the way had it replaced as damaged. | It is damaged only if two reads give the same bytes. |
| Of two restores that raced into one prefix, the loser replaced the winner's block with its own. | A ledger of the same family keeps both. |

**Cost.** `cairn restore` and `cairn recover` can fail where they warned. A restored cluster that may not write its family's ledger needs the flag to be recovered, and each of its snapshots waits five seconds for the refusal.

**Still open: histories that can write no common object.** Two restores from a source that they may only read, or two imports of one file, leave no trace for each other. So the second run looks just like a first, and can only choose at random.
A watcher is misled only if its revision is among those that the other cluster keeps. With two hours at 3,000 writes a second, and a choice among 10^13, that is about one move in 500,000, by arithmetic.
A flag was weighed, and left out: every import and every restore from a backup would need it, and the operator has nothing better to choose. `TestRestoresOfASourceThatCanOnlyBeReadGetBlocksOfTheirOwn` is marked.

**Tried for backups, and taken out.** Each restore put one new object in the backup, under the next free number, and that number with its bits reversed chose its start.
In a test four racing restores started 2.5 × 10^12 apart, and 64 of them 1.5 × 10^11. But it breaks the promise that a restore does not write to the backup, and only the first four are apart for good: a block is a fifth of the range.
To stack whole blocks would pass 10^14 after fifty drills, and with small ones the restored cluster would need the backup for ever. While that promise holds, a backup is a source that may only be read.

**Tests.** errors_test.go in internal/storage/archive/revisions. `TestASourceThatCanOnlyBeReadIsRestoredFarBeyondAllThatItsLedgerKnows` stood for a denial by any error, and for a lost ledger by a denial. It uses the real ones.

## Why no program can notice

**The claim.** Two restores, or two imports, that can write no common object cannot be given revisions that are certain to differ. A stock etcd watcher that moves between them cannot be told from one of their own.

Let X be a source that can only be read, or a snapshot file.

- **Run A.** An operator restores X into the empty prefix P, at time t.
- **Run B.** At time t two operators restore X, into two empty prefixes of that same name in two stores, from machines that are alike and cannot reach each other.

Each command in B has the inputs of A's, but for its random numbers: the same flags, clock and source, and an empty destination. It sees nothing of the other, which wrote only where it cannot read.
A must finish, since a backup that is locked against writes is the one that survives a disaster. So each command in B finishes too, and draws its first revision from A's distribution, independently.
There are fewer than 2^63 revisions. Two independent draws from one distribution over n values are equal with a probability of at least 1/n. So the chance of a meeting can be made small, and never zero.

Now let both clusters pass revision r, with different writes. A watcher of the first has seen r, and asks the second to go on from r + 1. etcd's request has a key range and that number, and names no cluster.
It is, byte for byte, the request of a watcher that saw r in the second cluster and whose connection broke. That one must be resumed. So the first is too, and misses what the second cluster wrote through r.

**What the operator must avoid.** Restart stock watchers when you move them between two clusters that were restored from one backup or read-only source, or imported from one file. Or restore once, and make every further cluster from that one, whose ledger keeps them apart for certain.
Package `client` and `cairn proxy` are not affected, since they never go from one cluster id to another.

**What the proof does not cover.** It shows that the chance is not zero, and not that today's one in 500,000 is the least. Starts are drawn from 10^13 revisions, so that several moves in a row stay under the 10^14 that Lua's JSON keeps exact. All of 2^53 would make a meeting 900 times rarer, and break those clients at once.
Where a backup can be written, its restores could agree through it. That was built and taken out, as is told above, since a restore promises to leave its backup as it is.

## Second reading

**The proof holds for what it claims:** two imports, or two restores from a source that cannot be written, can share revisions, and no server can tell a stock watcher that moves between them.

| attempt to refute it | why it fails |
|---|---|
| Take the first revision from the clock, the destination or the machine. | Run B has the same of each. It would only set apart restores that differ in them, and only while the earlier one writes more slowly than the clock counts. |
| Tell the watcher by its token, or its TLS session. | A stock client need have neither, and signs in again by itself. |
| Refuse to resume a watch on a new connection. | That is how every watcher outlives the death of a node. |

Three things that are said beside it do not hold.

- **It does not cover a backup that can be written,** which is the common case. Two restores of that could agree, so this part is an open bug with a failed attempt, and is not beyond notice.
- **"One in 500,000" is for 3,000 writes a second and two hours of history.** The chance grows with the revisions that the other cluster keeps. At 200,000 writes a second it is one in 7,000.
- **A stock watcher behind `cairn proxy` is affected.** The proxy keeps to one cluster only while it runs. It must be restarted to move, and its clients then resume with nothing but a revision. Only programs that use package `client` themselves are spared.
