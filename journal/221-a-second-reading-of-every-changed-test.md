Decision: of the 59 files of tests that lost lines since de2a8f9, two asked less and are mended, as is one newer test. Five tests or checks still ask less, as told here. 2027-01-06. Stands.

# A second reading of every test that the fixes changed

Someone who wrote neither the tests nor the code read, at 2b1ef41, every removed or changed line in the files that this lists, and the lines that other tests gained inside their old bodies:

    git diff --numstat --diff-filter=MD de2a8f9 -- '*_test.go' test | awk '$2>0'

Six tests lost their names, and each has a successor. None was marked as expected to fail. A verdict is by reading, unless it says what was run.

## Weaker, and mended

**test/sim's `stories_test.go` and `liveness_test.go`** allowed seven failovers more time, for [R1's](bugs/bug-R1-a-head-that-is-put-back.md) announcement. Only one had kept its old limit in a marked test. We ran all with the old limits.

| story | old limit | worst of its ten seeds | now |
|---|---|---|---|
| a killed leader | 400 ms | 383 ms | The old limit is back. |
| a leader that is only busy | 1 s | 942 ms | The same. |
| a slow bucket | 7 s | 6.6 s | The same. |
| a silent leader | 490 ms | 666 ms | It was marked already, as [C3](bugs/bug-C3-a-failover-takes-longer-than-promised.md). |
| a kill after the followers' stalls | 250 ms | 373 ms | A marked test of C3 has the old limit. |
| a hand-over | 400 ms | 438 ms | The same. |
| one of two voters | 4.5 s | 4.87 s | The same. |

The first three have little to spare: with a hundred seeds their worst were 505 ms, 1.02 s and 8.2 s. Of those hundred, at least one also broke the silent leader's raised limit, by 6 ms.

**`TestAJSONTransactionIsRefusedAsAListIsUnlessItWrote`** no longer saw a write with an id get 503, as [F85](bugs/bug-F85-applied-and-told-to-try-again.md) noted. It does again, and catches that mistake. It is newer than de2a8f9, so the command does not list it.

## Still weaker

| file | what it no longer asks | why it stays |
|---|---|---|
| test/faults `bucket_test.go` | That a slow bucket deposes nobody at the shipped leader timeout. The small run has 1.5 s, so it misses a shorter stall. | A busy machine stalls for longer than 250 ms by itself ([M8](bugs/bug-M8-tests-on-a-starved-machine.md)). `-full` and the simulation keep the shipped timeout. The old form passed three runs of three, at a load of up to 215. |
| test/sim `memory.go` | That writes whose values are loaded fit the limit while the backlog is full. They may hold one window more. | The node's budget has that window, and the model lacked it ([R6](bugs/bug-R6-a-write-passed-over.md)). The old check passed seeds 1 to 4,000. |
| bench `bench_test.go` | That many watchers are audited beside compaction. One is, in test/e2e, which judges the bucket's lowest size and not its last. | [K10](bugs/bug-K10-one-point-of-a-sawtooth.md). In two runs the bucket sawed between 17 and 29 MB, so the old limit of 27 to 30 was at its peaks. |
| test/recovery `recovery_test.go` | That a recovery past paused nodes needs no `--accept-loss`. | [F80](bugs/bug-F80-a-recovery-that-was-shut-out.md) made that a refusal, which a new test demands. Its read-only watcher names a revision, for X9, and a watch must now be created without error. |
| test/faults `load/bare.go`, `route_test.go` | That etcd's client copes with the answers to its own cancellations, which the load now keeps from it. | It panicked (M8). The bare streams still check those answers. |

## Changed as a recorded fix demands, and as exact as before

| file | change |
|---|---|
| archive `recover_test.go`, `restore_test.go` | The jump goes by the clock (O2). It is still one exact revision, and what it jumps from is now checked. The fork's least jump is the same number. |
| etcdsnap `etcdsnap_test.go` | The revision jumps (O2), and a new test bounds it. |
| compat `migration_test.go`, `full_test.go` | Old watchers must list again, where they went on (O2). Each jump is bounded by the clock before and after. |
| compat `clients/gateway_test.go` | `created` has the revision before the start (F16, F23). |
| compat `differential_test.go`, `auth_test.go`, `requests_test.go` | A user without roles must be refused a lease (S8), and etcd must grant it. A constant moved. |
| etcdapi `access_test.go`, `repeat_test.go` | A stranger is refused, where it was told "never", and a sender says that the id is its own (X4). |
| etcdapi `api_test.go` | A short timeout keeps a write from being submitted again (S12). Renewals may overlap after 200 ms (G1), and a second case still allows only one. |
| etcdapi `limits_test.go` | The third read is refused, not the fourth, and only after its wait (V3). Another address is served throughout. |
| etcdapi `watch_test.go` | A watch from the present waits for a leader, where it was refused (F81). Its first event is checked. |
| etcdapi `gateway_test.go` | Three bad bodies come after the call has begun, since they now end it (S1). A new test sends them as before. Two events may share a line (Q4). |
| head `head_test.go` | The format's number. |
| store `tokens_test.go`, `requests_test.go` | A third clock must pass too (J4), with one more case. An owner has 64 bits. |
| wal `wal_test.go` | Damage to the last batch is no longer excused, and an append also syncs its witness (L12). The incarnations are compared in full (R4). |
| faults `link_test.go`, `restore_test.go` | A read-only node is read serializably (X9). The same keys are compared. |
| sim `halt_test.go`, `races_test.go` | A record is put back, or spared, so that the story still reaches its case (R1, K1). |
| sim `mistakes_test.go` | Edits follow the code, and searches start at other seeds but are as long. No mistake went, though one was renamed and has another story. We did not run them. |

## As strict, or stricter

| file | change |
|---|---|
| archive `damage_test.go` | The fuzzer also feeds a footer's keys. |
| etcdapi `abuse_test.go` | The same calls start a thousand at a time. |
| failover `health_test.go`, `rig_test.go` | A wait has one more condition, and the rig one more fault. |
| node `door_test.go`, `member_test.go`; proxy `proxy_test.go` | Helpers, and one more step. |
| watch `harness_test.go` | Only the very revision of a compaction may lack `prev_kv`. |
| abuse `abuse_test.go`, `strangers_test.go` | The bystander has a process of its own, with the same steps and limit. |
| cluster `network.go`; compat `run` | A relay finds its dialler sooner. The same suites run at once, and any failure counts. |
| e2e `operator_test.go` | A longer leader timeout in a test of `cairn status`, and two pauses at once (M8). No assertion changed. |
| faults `damage_test.go` | Under load any node may name the chunk, and a new story demands it of the empty one (M6). |
| faults `leader_test.go`; recovery `mixed_test.go` | The old head is read in time, and checked to be the old leader's (M7, M8). |
| recovery `clock_test.go`, `head_test.go` | The deadline no longer includes the build. |
| sim `capacity_test.go` | The same story and limit, and a longer one that is marked. |
| sim `link_test.go`, `relay_test.go` | A tighter limit with a steady delay, and checks throughout. |
| sim `bucket.go`, `env.go`, `network.go`, `node.go`, `process.go`, `sim_test.go` | New faults and checks. Only new stories, which fork the head on purpose, skip the last check of health. |

## Changed since

The journal's pages of [F102](bugs/bug-F102-renewals-that-go-alone.md), [F92](bugs/bug-F92-an-answer-for-another-watch.md), [F117](bugs/bug-F117-a-token-that-others-refuse.md), [E3](bugs/bug-E3-a-json-campaign-held-up.md) and [F32](bugs/bug-F32-a-short-ttl-after-one-stall.md) have their own second readings.
Someone who did not write them read these too. In etcdapi's `cutoff_test.go` a helper moved. Failover's relay closes one more connection, and `test/cluster/older.go` sees one more version.
X10's marked test moved to `branch_test.go`, where its first case now passes as a test of its own, and three cases must fail.
