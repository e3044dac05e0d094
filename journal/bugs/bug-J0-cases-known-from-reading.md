# J0: Cases that were known only from reading

The journal and the reviews named these, and nobody had run them. "Not reproduced" does not mean that a case is sound.

| id | case | verdict |
|---|---|---|
| J1 | `Observe` can miss a value | Reproduced and fixed: [J1](bug-J1-what-an-observer-missed.md). |
| J2 | A quiet watch between nodes is told of a compaction | Reproduced and fixed: [J2](bug-J2-a-quiet-watch-between-nodes.md). |
| J3 | A follower that restores renews no key lease | Reproduced and fixed: [J3](bug-J3-renewals-during-a-restore.md). |
| J4 | A leader that is a day ahead removes every token's record | Reproduced and fixed: [J4](bug-J4-a-leader-that-is-a-day-ahead.md). |
| J5 | Large requests on one slow connection are ended as stalled | Reproduced, and fixed: [J5](bug-J5-requests-that-take-turns.md). |
| J6 | etcd's data directory gives an empty cluster | Reproduced and fixed: [J6](bug-J6-two-mistakes-that-passed-in-silence.md). |
| J7 | A mistyped `CAIRN_` variable is ignored | Reproduced and fixed, on the same page. |
| J8 | An interrupted rebuild's index looks like a rollback | Not a bug any more: 6f1ced9 passes over such an index. `TestTheIndexOfAnInterruptedRebuildShowsNoRollback` is new, and fails without that line. |
| J9 | A compare-and-set that is repeated after a compaction fails as compacted | The answer is true, and nothing was written. It is now among the errors in docs/guide/clients.md. |
| J10 | If every node stalls for over 130 ms at a time, the lease lapses | Measured in the simulation, and not a bug. With all three running for 5 ms in each 165, leaders change every lease or two, and writes go on, with gaps of up to 4.5 s: `TestWritesGoOnWhileEveryNodeKeepsStalling`. |
| J11 | The README's tests do not compile on a Mac | Reproduced with `GOOS=darwin go vet`: test/cluster uses Linux alone. CONTRIBUTING.md asks for Linux. Not ported. |
| J12 | There is no tag `v0.1.0` | True, and not a bug: no build is released, and no guide says to fetch it. |
| J13 | An `Unavailable` moves a connection, so serializable reads can go back with no failover | Reproduced, and [fixed](bug-J13-reads-go-back-with-no-failover.md). |
| J14 | A machine that is put back with its memory can lose a write | Reproduced, and **open**, since no fix is possible: [J14](bug-J14-put-back-with-its-memory.md). |
| J15 | If chunks are lost too, recovery stops at the gap though a node holds every key | Run, and nothing is lost. `cairn recover` refuses, and a halted node saves a snapshot of every key: `TestIfAChunkIsLostWithTheHeadTheKeysBeyondItCanBeSavedFromTheHaltedNodes`. |
| J16 | The stock client sees only a closed channel for a damaged chunk. Nothing scrubs the bucket | Reproduced, narrowed, and still **open**: [J16](bug-J16-a-channel-that-is-only-closed.md). The leader's listing finds objects that are missing or of the wrong size. For other damage `cairn verify` is the scrub, by hand. |
| J17 | A node of 256 MiB does not fit under load, nor a large one that refills during a replay. Stalled watchers keep a copy of each huge deletion | Not reproduced: no time. |
| J18 | A new leader, or a node that has restored, applies large entries inside a step | Reproduced in the simulation, and not a bug: `TestALargeDeletionThatIsAppliedInsideAStepCostsOnlyTime`. Writes wait for that work wherever it is done. A step of 1 s, twice what [600,000 keys take](../122-large-deletions.md), costs no takeover. One of 10 s costs one, and loses nothing. Not run with real processes. |
| J19 | A node is not left if only its watchers lag, or if its path loses only large packets | The second is reproduced and [fixed](bug-J19-a-path-that-loses-large-answers.md). The first is not reproduced. |
| J20 | Write p99 went from 4.5 to 158 ms in the hour's storm | Not reproduced in [three such storms](../runs/run-2027-01-06-what-the-fixes-cost.md#the-storm), each with a failover. The p99 was under 9 ms. |
| J21 | No paged list of 40 GB finished under writes | Not reproduced: no disk of that size. |
| J22 | A slow reader keeps others' large events waiting. A guesser holds up sign-ins through a proxy. Whole TLS greetings delay a peer | Not reproduced: no time. [S7](bug-S7-guesses-outlive-their-caller.md) mends a part of the second. |
| J23 | None of `test/abuse` runs in CI, and three of its cases failed on a busy machine | A short form now runs in CI. |
| J24 | A snapshot from a read-only node without a disk reads twelve times its size | Not run. It is slow, and right. |
| J25 | A second process with the same `--name` that reaches only the bucket spoils a record | Run with real processes for three minutes each, under the name of the leader and of a follower, with a restart and a failover. No write was lost, none waited 50 ms but for the failover, and a restarted node was ready in about 3 s. But see [F1](bug-F1-replaced-under-its-own-name.md). |
| J26 | A handshake between nodes must end in a second, so those with a longer round trip never connect | Reproduced with three real nodes at a round trip of 1.2 s, and **open**: it breaks promise 42. Only the leader served, at 0.3 s a write, also after a failover. The others said why, and served once the delay was gone. Nodes that had connected before it began all went on. Nothing was lost. No fix was tried: a longer limit would let a healed partition go unnoticed for longer. `TestPeersConnectThoughARoundTripTakesOverASecond`. The limit has since been [raised to two seconds](../490-a-refusal-and-a-slow-round-trip.md). |
| J27 | Puts carry no checksum of their own, so bytes that change on a path without TLS are stored and acknowledged | Reproduced and fixed: [J27](bug-J27-a-put-that-changed-on-the-way.md). |
| J28 | If voters are gone for good and a chunk is lost too, `cairn recover` cannot load the store, and a survivor that has not halted saves no snapshot | Reproduced with real processes. Nothing was lost, but the command named only the object, and a restart of the survivor would have ended the last copy. It now says not to stop any node, and to move the head away. The survivor then halts, and saves every confirmed write: `TestTheKeysOfASurvivorCanBeSavedThoughAChunkIsLostWithTheOtherVoters`. |

**Attacked** at b89f418: J28's advice was followed to the letter with real processes, through `snapshot save` and `cairn import`. The chunk was deleted or rotten, with a cache too small for the values, with a learner, and with users. Once it was put back.
Each kept all 160 keys, but for one case. If users had been turned on just before the voters died, the survivor's key for tokens was not on record. Each sign-in then waited two seconds for that write, which is as long as `etcdctl` gives it.
A halted node now tries no such write for a sign-in, and that case keeps all. `TestASignInAtAHaltedNodeWaitsForNoWrite` failed before.

**Attacked** at 6b0235e: that case was run twice more, with real processes, and root saved all 160 keys. In one, a takeover came before the voters died, and `cairn recover` rightly refused.
Whether the key was on record was not checked. The test fails without the repair. By reading, the second fix of F117 keeps it.

These belong to bugs that have their own pages, which say what was run. They were not run again here.

| case | page |
|---|---|
| A leader that is cut off reuses revisions after a rollback, or a rival gathers nodes that never heard of the successor | [R1](bug-R1-a-head-that-is-put-back.md), partly open |
| The proxy's memory, and its wide watchers | [X5](bug-X5-what-a-proxy-keeps-for-streams.md) |
| Honest lists and sign-ins are refused | [V3](bug-V3-values-in-no-account.md), [S13](bug-S13-a-fleet-signs-in.md) |
| Idle streams, small transactions, colliding ids, unfinished headers, forged tokens | [S10](bug-S10-idle-streams-and-sign-ins.md), [S12](bug-S12-a-flood-refuses-a-bystander.md), [X4](bug-X4-never-when-it-cannot-know.md), [S3](bug-S3-unfinished-headers.md), [S15](bug-S15-forged-tokens.md) |
| A deleted user's certificate | [S8](bug-S8-leases-for-those-who-are-shut-out.md) |
| A `prev_kv` replay without room in the cache | [K9](bug-K9-a-few-omitted-values.md) |
| A damaged value in a large deletion resets the stream, also on a full disk | [G4](bug-G4-a-stream-that-was-reset-for-ever.md) |
| A lost value blocks snapshots | [V1](bug-V1-a-value-is-known-by-its-key.md), [V6](bug-V6-only-the-followers-had-the-value.md) |
| Package `client` collapses | [X8](bug-X8-when-to-leave-a-slow-node.md), open |
| A slow `RangeStream` or snapshot ends as compacted | [L3](bug-L3-an-overtaken-stream.md) |
| A malformed JSON watch gets no answer | [S1](bug-S1-the-gateways-streams.md) |
| The status page, `require-leader` watches, a duplicate `--name` | [L8](bug-L8-healthy-in-an-outage.md), [L7](bug-L7-a-leader-adrift.md), [L10](bug-L10-a-wrong-address-or-name.md) |
| The way back to etcd uses revisions again | [O2](bug-O2-revisions-used-twice.md) |
| A rebuild is silent if records were deleted or put back | [O4](bug-O4-logs-of-an-earlier-loss.md) |
| `recover` warns of a loss that cannot occur | [K2](bug-K2-recover-refuses.md) |
| A recovery that lost uploads a second branch | [O7](bug-O7-two-recoveries.md) |
| A repeat after a move is applied twice | [X4](bug-X4-never-when-it-cannot-know.md) |
| Nodes do not halt for other JSON as the head | [O14](bug-O14-other-json-as-the-head.md) |
| A deleted record | [R2](bug-R2-records-that-cannot-be-read.md) |
| `/serving` fails on every node in an outage | [K1](bug-K1-a-hiccup-in-an-outage.md) |
| A node restores again and again | [K4](bug-K4-a-restore-that-keeps-every-change.md), partly open |
| A node stays warm after a restore, or unready for a lost value | [V2](bug-V2-ready-without-its-values.md) |
| `Leader` and nested compares load values in no account | [V3](bug-V3-values-in-no-account.md) |
| Old values are lost behind a damaged snapshot; retention does not heal a lost index | [V7](bug-V7-the-floor-rose-to-a-damaged-snapshot.md), [V8](bug-V8-a-lost-index-and-a-lost-chunk.md) |
| Two slow passes keep a third watcher waiting | [W4](bug-W4-held-back-by-a-slow-client.md) |
| `too many requests` on a repeated `Lock`; a `Lock` that comes back after `Unlock` | [X1](bug-X1-copies-that-outlive-their-callers.md) |
| All callers move to a read-only node | [X3](bug-X3-not-the-current-cluster.md) |
