# F117: While commits were slow, a node gave out tokens that the others refused (narrowed, and open)

**Found by** a tester of the clients, with real processes.

**How it showed.** Without voters and with 2 s puts, `auth enable` ended all 20 watches of stock clients that had a password, with `invalid auth token`. That breaks promises 5 and 64.

**Cause.** A node logs its signing key once authentication is on. A sign-in waited 2 s for that, and then gave out its token all the same.

**The first fix.** Unless the key is on record, it waits for as long again as a write may take, and then fails with an `Unavailable` upon which clients try again. Halted and read-only nodes, which log nothing, are as before.

**Test.** `TestANodeGivesOutNoTokenThatTheOthersWouldRefuse` in internal/server/etcdapi failed before. The tester's case then kept all its watches.

**Cost.** Availability. A node that has been unable to write since it started, since `auth enable`, or for two of `--token-ttl`'s spans and at least two hours, signs nobody in. Its tokens used to work at that node alone.

**Attacked** at b89f418, and **the cost above breaks promise 34.** With three voters, the bucket refused puts of chunks until the backlog was full, and a follower was restarted. It passed `/readyz` and `/serving`, but each sign-in there failed after 22 s, and so did `etcdctl snapshot save`.
Of 24 new stock clients with all three endpoints and a `DialTimeout` of 5 s, 13 could be made and read, and 9 in a second run. Of 12 with that node alone, none could. At 2b1ef41 all 36 could, and so they can without the restart. One sign-in through a proxy took 22 s.
The fix does its work there: 18 of 18 running watches went on, where two ended at 2b1ef41. Sign-ins were prompt, and their tokens good at the other running nodes, in an outage with voters, and at a full store after a restart of all.
Root could save a snapshot at halted nodes, and at a read-only node in an outage or with the head deleted. The finder's case passes, and see also [F115](bug-F115-a-sign-in-at-a-node-that-starts.md). The test failed 5 of 5 runs without the fix, and passed 60 of 60 with it under the race detector.

**The second fix** takes the refusal back, since it did more harm than it cured. A sign-in waits for the key only if the last commit took a second or more, and gets its token in the end either way.
`TestATokenIsGoodOnEveryNodeThoughCommitsAreSlow` is the first test's first half. Its second half demanded the refusal, and has given way to `TestANodeThatCannotWriteStillSignsReadersIn`, which fails with the first fix.

**Its cost.** If writes stop just after a slow commit, a sign-in at a node whose key is not on record waits for 22 s.

**Still open.** While that node cannot write, its tokens are good only there, as at de2a8f9. Nothing but the log tells the others of its key. `TestATokenIsGoodOnEveryNodeThoughItsOwnCannotWrite` is marked.
In the attacker's case that node signed clients in again, after 2 s, which is too late for `etcdctl` unless its `--dial-timeout` is raised. The finder's case still passes.

**Attacked** at 6b0235e, with real processes, no voters and a bucket that took 2.5 s. **A node that has just started does not know that commits are slow,** and does not wait.
After five of six restarts of a follower, its first token came in 2.1 s, and the leader refused it. With the first fix it took 5 to 7 s, and was good. With a quick bucket all three were good. A read-only node signed in at once. The full backlog was not run again.

A second reader found the new tests **less strict** than the one that they replace. That one demanded a good token after five failed writes, whatever the last commit took. The new one says that it took 4 s, which is how the case above gets by.
The marked test has the rest. The demand for a refusal had rightly to go, since it broke promise 34. The tests notice a sign-in that never waits, and one that always does.
