# All pages of the journal

Every page is listed here by subject, including those whose decisions have since been replaced. [The index](README.md) names the main decisions that stand.

## The main job, and the protocol

- [900](900-the-formats-of-this-round.md) The formats after v0.4.0, designed together
- [01](01-leader-lease.md) The leader lease: sealing first, one put in doubt, and a permit that expires by itself
- [02](02-first-version.md) v0.1.0: the first whole system
- [03](03-the-slowest-writes.md) The slowest 1% of writes: the collector, and the key that thousands watch
- [04](04-a-leaders-death.md) A leader's death: the kernel was hiding it for 400 ms
- [05](05-tails-in-the-head.md) Small tails inside the head
- [06](06-synced-or-in-memory.md) A synced log, or a quorum in memory
- [07](07-bytes-between-nodes.md) What goes between nodes
- [690](690-bytes-between-zones.md) Half the bytes between zones
- [691](691-inlets.md) An entry crosses into a zone once
- [08](08-our-own-transport.md) gRPC's server side, written again
- [09](09-the-deathwatch.md) Half of a failover was still the kernel
- [102](102-the-permits-length.md) The permit's length: a constant, and stalls that cost a round trip
- [125](125-two-signs-of-a-death.md) The deathwatch acts on either sign of a death
- [190](190-renewals-through-a-lagging-follower.md) Renewals through a follower that is far behind
- [192](192-a-leader-that-keeps-stalling.md) A leader that keeps stalling
- [530](530-calls-without-goroutines.md) Small calls take no goroutine
- [531](531-renewals-on-the-reader.md) Renewals of key leases wake none of their stream's goroutines
- [532](532-a-snapshot-sent-as-it-is-made.md) A snapshot is sent as it is made, and the other slow calls
- [660](660-a-snapshot-is-whole-before-it-is-sent.md) A snapshot is whole before any of it is sent
- [662](662-a-page-of-a-list.md) A page of a list is loaded on several cores, into memory that is used again
- [771](771-four-calls-slower-than-etcds.md) Four calls that were slower than etcd's
- [700](700-the-line-of-succession.md) The line of succession: a failover without the bucket
- [701](701-trusting-disks.md) Trusting disks, and a restart in an outage
- [737](737-a-check-of-the-line.md) A second reader's check of the line of succession
- [790](790-guests.md) Guests: a restart in an outage
- [791](791-a-seal-in-vain.md) A voter that sealed in vain, and a death in the first second
- [792](792-a-silent-leader-behind-the-proxy.md) A silent leader behind the proxy, with the line open

## Clients, and a machine that dies

- [135](135-the-leader-timeout.md) The leader timeout: a fixed 250 ms, and longer for a leader that is only busy
- [136](136-measuring-a-dead-machine.md) Measuring a dead machine, and what HAProxy checks
- [140](140-one-failover-with-two-faces.md) One failover with two faces: a balancer that closes sockets, and interceptors that send again
- [141](141-told-by-a-survivor.md) How a client learns of a death: told by a survivor, with heartbeats from the node
- [142](142-watches-pass-through-the-proxy.md) Watches pass through the proxy, and what else we tried for its speed
- [1082](1082-the-target-on-nine-machines.md) The target on nine machines
- [1083](1083-where-the-time-goes.md) Where the time goes at the target
- [1110](1110-no-collapse-after-a-stall.md) No collapse after a stall
- [1111](1111-a-slow-leader-hands-over.md) A slow leader hands over
- [1081](1081-who-is-doing-it.md) Who is doing it: a meter that runs only while somebody looks
- [1160](1160-limits-on-tenants.md) Limits on tenants: sizes at the leader, rates at the nodes, and a reserve
- [1180](1180-settings-while-it-runs.md) Settings change while the cluster runs: an override in the log
- [1181](1181-who-changed-it.md) Who changed it, and taking one user's writes back
- [145](145-clients-that-moved-together.md) Clients that had once moved together did so for ever
- [671](671-clients-spread-and-keep-to-their-zone.md) Clients spread, and keep to their zone
- [761](761-a-crowd-on-starved-nodes.md) A crowd on starved nodes
- [170](170-watches-that-went-deaf.md) Watches that went deaf: gRPC retried behind our back
- [171](171-the-proxy-answers-as-a-node-would.md) The proxy answers as a node would
- [175](175-one-cluster-for-life.md) One cluster for life, and nodes known by their member ids
- [176](176-a-node-that-half-works.md) A node that half works: probes while a client waits, and one check of freshness for all
- [570](570-the-proxys-own-client.md) The proxy has a client of its own, which passes events on undecoded
- [571](571-moving-before-the-takeover.md) Watches move before the takeover ends
- [615](615-attacking-the-write-path.md) Attacking calls without goroutines, the key table, the hub and the proxy's client

## The bucket, the disk and the network

- [590](590-a-directory-as-a-bucket.md) A directory as a bucket
- [600](600-a-first-run.md) A first run, and a node that is its own quorum
- [601](601-a-node-inside-another-program.md) A node inside another program
- [335](335-a-node-that-is-its-own-quorum.md) An earlier design of that node, which never landed
- [591](591-real-stores.md) Eleven ways in which real stores differ from the emulator
- [592](592-three-clouds.md) Google's and Azure's stores, and what their SDKs cost
- [10](10-emulator.md) The emulator: a handler of our own over a directory with no index
- [11](11-s3-client.md) The S3 client: one attempt, a guard at the socket, and a probe
- [12](12-dev-processes.md) `cairn dev`: children tied by pipes
- [920](920-a-checkpoint-on-each-disk.md) A checkpoint of the keys on each node's disk
- [973](973-the-checkpoint-under-test.md) The checkpoint, read and tried by somebody else
- [13](13-log-writes.md) How the local log writes
- [14](14-torn-or-damaged.md) Telling a torn log from a damaged one
- [15](15-peer-streams.md) Streams between nodes
- [115](115-a-slow-link-to-the-bucket.md) A slow link to the bucket: a window of uploads, and no limit on a whole request
- [116](116-slow-links-between-nodes.md) Slow links between nodes: takeovers were hiding a second fault
- [117](117-a-full-disk.md) A disk that the log filled: freeing it without writing
- [126](126-streams-outlast-the-leader-timeout.md) A stream between nodes outlasts the leader timeout

## The store

- [20](20-why-the-etcd-api.md) Why the etcd API
- [21](21-key-lease-expiry.md) Key leases expire by a replicated clock
- [22](22-verdicts-and-request-ids.md) Verdicts and request ids
- [105](105-what-a-repeat-is-told.md) What Resolve and a repeat are told
- [108](108-receipts-without-a-write.md) Receipts without a write
- [23](23-the-tree.md) A tree of our own for the keys
- [210](210-one-key-for-each-node.md) A search reads one key for each node
- [520](520-updates-off-the-tree.md) An update copies no path of the tree
- [521](521-request-ids-at-a-high-rate.md) Request ids are remembered for 30 s at any rate
- [522](522-the-collector-at-a-high-rate.md) The collector and the heap at a high rate
- [692](692-memory-follows-the-data.md) Memory follows the data
- [523](523-what-bounds-the-rate.md) What bounds the rate of small writes
- [630](630-a-shorter-step.md) A shorter step, and what still bounds small writes
- [740](740-the-stall-was-the-emulators.md) The stall was the emulator's
- [741](741-blocks-for-entries-and-states.md) Blocks for entries and states
- [742](742-the-tail-was-the-collectors.md) The tail was the collector's

## The archive, and memory

- [30](30-chunk-and-snapshot-layout.md) The layout of chunks and snapshots
- [31](31-a-small-head.md) Keeping the head small
- [32](32-restore-speed.md) How fast a node is rebuilt
- [33](33-deleting-and-damage.md) Deleting, and living with damage
- [34](34-what-the-collector-marks.md) What the collector marks, and how often
- [35](35-loading.md) Loading, and the first touch of memory
- [220](220-what-was-bought-for-the-benchmark.md) Taking away what was bought for the benchmark, or for a heap of values
- [36](36-snapshots-beside-writes.md) Do snapshots show in the writes' p99?
- [200](200-values-leave-the-heap.md) Large values leave the heap
- [201](201-where-values-live.md) Where large values live: our own files against Pebble
- [202](202-values-in-the-bucket.md) Values in the bucket, and a restore that reads none
- [203](203-fewer-snapshots.md) Fewer snapshots
- [101](101-whose-object.md) Whose object is it? Deleting only what the checksum chain ties to this cluster
- [103](103-wrong-clocks.md) Wrong wall clocks, against retention and `restore --time`
- [118](118-one-huge-entry.md) One huge entry, and one budget for the archive
- [120](120-one-memory-budget.md) One memory budget
- [121](121-the-quota.md) The quota: an alarm that is read off the state
- [122](122-large-deletions.md) Large deletions run beside the steps
- [165](165-a-lease-that-fits-one-revision.md) A lease that fits one revision
- [123](123-a-backlog-that-stays-full.md) A backlog that stays full
- [191](191-following-while-restoring.md) Following the leader while restoring
- [160](160-what-the-budget-missed.md) What the memory budget missed
- [161](161-a-place-in-line.md) A write that is handed back keeps its place in line
- [162](162-a-small-nodes-reserve.md) A small node keeps a larger reserve, and so has a smaller quota
- [550](550-mid-sized-values-stay-on-the-disk.md) Mid-sized values stay on the disk, and the cache gets cheaper
- [552](552-pacing-a-drain.md) A drain keeps an even pace, and a block lasts through an outage
- [680](680-a-snapshot-outlasts-its-leader.md) A snapshot begins with an outline of its keys, so any leader can finish it
- [681](681-a-restores-writes-go-to-the-disk.md) The writes of a long restore go to the disk
- [682](682-chores-at-ten-times.md) The chores at ten times the fleet: retention fell behind, and snapshots did not

## Watches and history

- [40](40-fan-out.md) From a commit to its last watcher
- [41](41-replay.md) Replay: shared passes, not runs sorted by key
- [42](42-slow-clients.md) Slow clients, and replay's share of the machine
- [43](43-reading-the-past.md) Reading the past
- [44](44-where-watches-differ.md) Where watches differ from etcd's, and why
- [45](45-the-storm.md) Making the storm fast, and gentle
- [46](46-a-rebuild-that-nobody-waits-for.md) A rebuild that nobody waits for
- [47](47-giving-way.md) Giving way: a write in the storm waits for the kernel
- [48](48-reading-ahead.md) Reading ahead: how far, and into what
- [661](661-a-pass-that-never-reached-memory.md) A pass that never reached memory, and what bounds a storm
- [772](772-a-storm-by-the-quarter-second.md) A storm by the quarter second
- [49](49-damage-and-watches.md) Which watches a damaged chunk ends
- [127](127-listing-the-past.md) A list of the past fetches ahead for its later pages
- [770](770-a-list-that-did-not-end.md) A list that did not end keeps its view and its values
- [551](551-the-index-in-sorted-batches.md) The index takes changes in sorted batches, and records wait for it
- [205](205-previous-values-for-watchers.md) Previous values for watchers, a piece at a time
- [206](206-replaying-chunks-that-omit-values.md) Replaying chunks that omit their previous values
- [560](560-the-packets-of-a-delivery.md) The packets and wake-ups of a delivery
- [561](561-the-hub-at-200000-events-a-second.md) The hub at 200,000 events a second

## Measuring, and scale

- [50](50-checking-every-delivery.md) Checking every delivery while measuring it
- [51](51-a-generator-that-keeps-up.md) A generator and a floor that keep up
- [52](52-what-the-benchmark-assumes.md) What the benchmark assumes
- [55](55-several-generators.md) Measuring on other people's machines
- [56](56-what-gives-way.md) What gives way at ten times the load
- [57](57-overload.md) Overload that levels off
- [670](670-a-door-for-overload.md) A door for overload
- [760](760-the-queue-behind-the-door.md) The queue behind the door
- [58](58-off-the-leaders-link.md) Taking followers off the leader
- [215](215-six-million-keys.md) 6,000,000 keys on separate machines
- [59](59-a-paused-follower.md) Why a paused follower cost more than a killed one
- [512](512-a-generator-for-heartbeats.md) A generator for a million heartbeats, and a benchmark of every call
- [513](513-the-write-path-measured.md) The write path, measured whole
- [645](645-four-times-on-one-machine.md) Four times the fleet on one machine, and what a delivery still costs
- [646](646-ten-times-in-three-zones.md) Ten times the fleet in three zones: a crowded leader keeps its inlets, and clients leave the voters alone
- [516](516-putting-the-quicker-parts-together.md) What failed when the quicker parts were put together

## Faults

- [901](901-one-build-for-the-planted-mistakes.md) One build for the planted mistakes
- [60](60-judging-a-run.md) Judging a fault run by the bucket's history
- [61](61-do-the-stories-have-teeth.md) Do the fault stories have teeth?
- [62](62-real-processes.md) Faults for real processes, without root
- [63](63-simulation.md) Making the simulation find things
- [64](64-staying-live.md) What the simulation found: safe, but not always live
- [66](66-faults-on-separate-machines.md) Faults on separate machines
- [69](69-corrected-tests.md) Tests that were corrected after they failed
- [128](128-tests-that-relied-on-timing.md) Tests that relied on timing to set their scene
- [130](130-limits-in-the-simulation.md) Deletions, bandwidth, memory and disk in the simulation
- [131](131-key-leases-under-a-full-backlog.md) Key leases go on while the backlog is full
- [132](132-what-the-limits-found.md) What else the wider simulation found
- [583](583-five-mistakes-that-went-uncaught.md) Five mistakes went uncaught, and a drain was too slow
- [584](584-seeds-after-the-speed-work.md) The seeds after the speed work
- [143](143-a-revocation-is-not-a-deletion.md) etcd's checker was shown revocations as deletions
- [153](153-what-a-second-reader-found.md) What a second reader found in the work on a lost head
- [154](154-what-the-second-reader-left.md) What the second reader examined and left alone
- [155](155-were-the-changed-tests-as-strict.md) Are the changed tests as strict as they were?
- [221](221-a-second-reading-of-every-changed-test.md) A second reading of every test that the fixes changed
- [159](159-the-promises-at-the-limits.md) The promises at the limits of quota, memory, bandwidth and disk
- [150](150-checking-the-proxy-and-the-client.md) Checking the proxy and package client under faults
- [151](151-what-reading-the-failover-found.md) What reading the failover code found
- [152](152-routes-on-starved-cores.md) On starved cores the pool left node after node
- [144](144-two-failures-under-the-race-detector.md) Two failures in the first whole run under the race detector
- [208](208-testing-without-values-at-hand.md) Testing without values at hand

## Compatibility

- [70](70-etcd-as-the-oracle.md) etcd as the oracle
- [71](71-other-peoples-suites.md) Other people's suites
- [106](106-where-3.6-is-right.md) Where etcd 3.6 is right
- [109](109-json-over-http2.md) JSON over HTTP/2
- [715](715-following-a-live-etcd.md) Following a running etcd
- [716](716-a-real-control-plane.md) A real control plane in CI

## Running it

- [511](511-releases-and-the-chart.md) Releases and the chart
- [620](620-etcds-monitoring.md) etcd's metrics, where they are true
- [720](720-a-second-copy.md) A second copy that is only ever added to
- [800](800-encryption.md) Encryption, and changing its key in place
- [721](721-undoing-a-mistake.md) Undoing a mistake from the bucket
- [733](733-breaking-backup-undo-and-the-live-import.md) Breaking the backup, undo and the live import
- [735](735-breaking-the-default-path.md) Breaking what changed on the default path
- [621](621-closer-to-http2.md) Closer to HTTP/2 and gRPC
- [465](465-a-short-manual.md) A short manual, apart from the records
- [80](80-recovery.md) How `cairn recover` gets the surviving logs, and what running nodes do about it
- [81](81-etcd-snapshots.md) etcd's snapshot files: live keys only, built by bbolt on disk
- [85](85-who-is-calling.md) Knowing who is calling
- [107](107-tokens-that-the-bucket-cannot-sign.md) Tokens that the bucket cannot sign, and that use keeps alive
- [86](86-what-a-client-may-hold.md) What a client may hold
- [87](87-a-node-that-is-cut-off.md) A node that is cut off
- [88](88-seeing-what-it-does.md) Seeing what it does
- [89](89-an-operators-afternoon.md) An operator's afternoon
- [100](100-a-lost-head.md) A lost head: halting, saved logs, and rebuilding
- [185](185-a-spare-that-is-too-small.md) A spare that is too small for the data gets no vote
- [186](186-no-older-builds.md) No compatibility with builds that were never released
- [180](180-the-clusters-id-in-every-name.md) The cluster's id in every object's name, and what becomes of an older bucket
- [181](181-a-recovery-that-refuses.md) A recovery that refuses to guess, and can be interrupted anywhere
- [182](182-its-own-head-put-back.md) A paused leader whose own head is put back
- [195](195-attacking-the-fixes.md) Attacking the fixes: a cut-off leader, an old stall, a stale plan and a spare that leads
- [110](110-announced-bytes-and-the-anonymous.md) Bytes as they arrive, and little for the anonymous
- [111](111-work-before-authentication.md) Work before authentication
- [112](112-costly-requests-take-turns.md) Costly requests take turns
- [113](113-many-watches-on-one-key.md) Many watches on one key
- [156](156-streams-that-never-read.md) Streams that never read
- [157](157-the-run-queue.md) Floods, and Go's run queue
- [158](158-a-review-of-tokens-repeats-and-changed-tests.md) A review of tokens, repeats, JSON over HTTP/2, and the tests that changed with them
- [172](172-hang-ups-and-shared-connections.md) Hang-ups that nobody read, and one caller's headers on a shared connection
- [810](810-two-packages-split.md) Two packages split, and a search for duplicates and dead code
- [811](811-switches-that-had-no-page.md) The switches that are off by default and had no page

## Work on a branch that never landed

These pages tell of a line of work that began before v0.2.0 and was never merged. Its code and its records of runs were squashed into 58e2cc4, so the commits that they cite are gone. "Stands" on a page speaks of that branch.
Each begins with what became of it, and [L0](bugs/bug-L0-the-later-work.md) says which of the branch's bug fixes were brought over.

- [225](225-one-memory-monitor.md) One memory monitor
- [230](230-a-list-that-lasts-minutes.md) A list that lasts minutes
- [231](231-the-guards-for-a-heap-of-values.md) The guards that a heap of values needed
- [232](232-a-few-omitted-values.md) A few omitted values
- [233](233-the-replay-is-not-bounded.md) The replay is not bounded
- [235](235-one-admission-queue.md) One admission queue
- [240](240-the-proxys-own-client.md) The proxy's own client
- [241](241-credit-from-one-budget.md) Credit that follows a stream's rate, from one budget
- [242](242-twenty-thousand-writes-through-proxies.md) 20,000 writes a second through proxies: not reached
- [245](245-two-connections.md) A fleet of clients, and a leader's death
- [246](246-clients-spread-by-rank.md) Clients spread by themselves
- [250](250-compressing-a-value-once.md) Compressing a value once
- [251](251-differences.md) Differences
- [255](255-what-slows-writes-in-a-storm.md) What slows writes in a storm
- [256](256-replay-follows-the-writes.md) Should replay follow the writes?
- [257](257-yields-and-slabs-apart.md) `sched_yield` and the slabs, apart
- [260](260-a-stall-in-an-outage.md) A leader that stalls while the bucket is down
- [261](261-a-leader-that-stays-cut-off.md) A leader that stays cut off, and whose head is put back
- [262](262-a-small-spare-that-starts-first.md) A small spare that starts while nobody leads
- [265](265-what-a-write-costs-in-wake-ups.md) What a write costs in wake-ups, and four tries at it
- [540](540-one-sync-for-a-small-batch.md) One sync for a small batch (taken out again)
- [610](610-why-two-syncs-stay.md) Why the log keeps its second sync
- [611](611-two-proofs-that-proved-nothing.md) Two proofs of a store that proved nothing
- [541](541-packets-and-wake-ups.md) Packets, wake-ups and stalls in replication
- [750](750-writes-gather-behind-a-busy-log.md) Writes gather behind a busy log
- [751](751-what-half-the-cpu-would-take.md) What half the CPU would take: ticks, one thread, and a dozen smaller tries
- [270](270-attacking-packed-values-and-the-check.md) Attacking packed values, the check of the bucket and the accounts
- [275](275-ten-times-through-proxies.md) Ten times the fleet, through proxies
- [280](280-attacking-the-admission-queue.md) Attacking the admission queue
- [285](285-callers-that-do-not-read.md) Callers that do not read, after a failover
- [295](295-searches-share-their-blocks.md) Hundreds of searches, each with its own block
- [300](300-a-node-inside-another-program.md) A node inside another program
- [301](301-the-house.md) Moving, renaming and rewriting without a change of behaviour
- [305](305-a-second-grpc-server.md) A second gRPC server, behind a flag
- [310](310-settings-in-the-head.md) Settings in the head, and a peer CA by rolling restarts
- [315](315-zones.md) Zones
- [320](320-the-outage-lease.md) The outage lease
- [321](321-a-restart-in-an-outage.md) A restart in an outage
- [325](325-the-backlog-on-the-disk.md) The backlog on the disk
- [330](330-trusting-disks.md) Trusting disks
- [331](331-advice-that-loses-nothing.md) Advice that loses nothing
- [335](335-a-node-that-is-its-own-quorum.md) A node that is its own quorum
- [340](340-the-last-two-nodes.md) A silent leader, when one seal is enough
- [341](341-a-standby-in-bucket-mode.md) A standby in bucket mode
- [342](342-noticing-an-outage.md) Noticing a cut, and an outage of the bucket

## Records of runs

Each is true of the commits that it names.

- [2027-01-10](runs/run-2027-01-10-kubernetes-old-data-and-installs.md) Kubernetes, old data, installs and large writes, on the last build
- [2027-01-10](runs/run-2027-01-10-seeds-on-the-last-build.md) 200,000 fresh seeds on the last build
- [2027-01-10](runs/run-2027-01-10-seeds-after-relays-and-overrides.md) Fresh seeds after relays, thin entries and overrides
- [2027-01-10](runs/run-2027-01-10-seeds-and-changed-tests.md) Fresh seeds after packing, layers, light nodes and caretakers, and a second reading of the tests that changed
- [466](466-what-the-fault-tests-found.md) What the fault tests found, on one machine and on several
- [2027-01-04](runs/run-2027-01-04-lean-client.md) One machine, with the benchmark's own watch client
- [2027-01-05](runs/run-2027-01-05-against-etcd.md) Against etcd, on one machine
- [2027-01-05](runs/run-2027-01-05-separate-machines.md) On separate machines, and at ten times the load
- [2027-01-05](runs/run-2027-01-05-history.md) History and replay
- [2027-01-05](runs/run-2027-01-05-dead-machines.md) Dead machines, and the comparison with the stock client: 2027-01-05
- [2027-01-05](runs/run-2027-01-05-earlier-checks.md) Earlier checks
- [2027-01-05](runs/run-2027-01-05-last-round-checks.md) The checks of the last round
- [2027-01-05](runs/run-2027-01-05-promise-check.md) The promise check, repeated after the fixes: 2027-01-05
- [2027-01-05](runs/run-2027-01-05-values-check.md) The promise check, after large values left the heap: 2027-01-05
- [2027-01-05](runs/run-2027-01-05-values.md) Large values on the disk, 5 January 2027
- [2027-01-05](runs/run-2027-01-05-what-the-fixes-cost.md) What the fixes cost, 5 January 2027
- [2027-01-06](runs/run-2027-01-06-checks.md) The checks of 2027-01-06
- [2027-01-06](runs/run-2027-01-06-full-size.md) The three failures at full size, 6 January 2027
- [2027-01-06](runs/run-2027-01-06-last-checks.md) The last checks of 2027-01-06
- [2027-01-06](runs/run-2027-01-06-later-checks.md) The later checks of 2027-01-06
- [2027-01-06](runs/run-2027-01-06-what-the-fixes-cost.md) What the fixes cost, 6 January 2027
- [2027-01-09](runs/run-2027-01-09-what-the-fixes-cost.md) What the fixes since 13136ef0 cost
- [2027-01-09](runs/run-2027-01-09-last-checks.md) The last checks of the fixes since 13136ef0
- [2027-01-10](runs/run-2027-01-10-last-timings.md) The last timings: 23bb854d, v0.4.0, v0.1.0 and etcd
- [2027-01-10](runs/run-2027-01-10-the-promises.md) The promises after light nodes, limits and the loop
- [730](730-checking-succession-zones-and-overload.md) The promise check, with succession, inlets and overload
- [830](830-checking-guests.md) The promise check, with guests and encryption
- [835](835-trying-to-break-the-door-and-conditional-puts.md) Trying to break the door, the takeover and conditional puts
- [860](860-judging-service-in-an-outage.md) 860: Judging service in an outage
- [825](825-trying-to-break-encryption-and-guests.md) Trying to break encryption, guests and long lists
- [731](731-a-second-reading-of-changed-tests.md) A second reading of the tests that changed
- [820](820-the-last-figures.md) The last figures of the release, beside both earlier versions and etcd
- [2027-01-10](runs/run-2027-01-10-seeds-after-the-new-routes.md) Fresh seeds after the new routes, and a second reading of the tests that changed

## Removing faults by design

- [440](440-a-takeover-in-two-trips.md) A takeover in two trips to the bucket, and why not in one
- [441](441-records-by-their-etags.md) The records are listed, and only those that changed are read
- [485](485-a-second-reading-of-takeovers-and-renewals.md) A second reading of the quicker takeover, and of renewals from memory
- [495](495-checks-of-the-redesign.md) The promises, checked from outside after the redesign
- [510](510-the-redesign-at-full-size.md) The redesign at full size, and what failed on the way
- [580](580-putting-heads-back-at-random.md) Trying to break notices, renewals and zones: heads are put back at random
- [581](581-what-is-left-of-a-failover.md) What is left of a failover, and why it still takes two puts
- [582](582-the-stalls-that-a-takeover-reaches.md) A read that was never answered, a follower that was too quick, and the stalls that stay
- [780](780-half-an-hour-without-the-bucket.md) Half an hour without the bucket
- [781](781-what-the-records-cost-a-takeover.md) What the nodes' records cost a takeover
- [782](782-two-stalls-narrowed.md) A leader that is cut off reads before it puts, and one whose record lands stays
- [490](490-a-refusal-and-a-slow-round-trip.md) Tools refuse a head that was rolled back, and peers wait two seconds to connect
- [460](460-the-outage-lease.md) A quorum confirms writes for six hours without the bucket
- [461](461-the-backlog-on-the-disk.md) The backlog waits on the disks, as chunks
- [500](500-breaking-the-outage-lease.md) Trying to break the outage lease, the backlog and zones
- [501](501-a-second-reading-of-the-outage-tests.md) A second reading of the tests that the outage lease changed
- [505](505-a-last-check.md) A last check of the promises, and a second reading of eight commits
- [625](625-the-promises-after-the-rebuilt-write-path.md) The promise check, after the write path was rebuilt
- [410](410-looking-for-damage.md) The leader looks for damage, and nodes fetch what is lost from each other
- [411](411-leaving-with-the-last-copy.md) No node leaves cleanly with the last copy
- [420](420-strangers.md) A caller from another machine needs credentials, judged for each call; etcd's variables are refused
- [421](421-revocation.md) Revocation goes by issuer and never fails open
- [422](422-renewal.md) Peers' certificates and the bucket's credentials are renewed without a restart
- [425](425-a-watch-goes-by-its-rights.md) A watch goes by its user's rights, and ends alone
- [426](426-never-for-a-plain-id.md) "Never" for an id that names nobody
- [427](427-a-lock-under-a-request-id.md) A lock under a request id
- [428](428-faults-that-are-not-ours.md) Faults of the clients, and a fault of two machines
- [480](480-a-seat-left-empty.md) Zones: no quorum in any, and a seat left empty
- [430](430-what-is-wrong-now.md) One answer to "what is wrong now", for the log, the checks and the clients
- [431](431-flags-as-people-type-them.md) Flags as etcd's and Kubernetes' users type them
- [400](400-only-init-makes-a-cluster.md) Only `cairn init` makes a cluster
- [401](401-an-identity-that-a-copy-lacks.md) An identity that a copy of the bucket lacks
- [415](415-named-nodes.md) A recovery works from saved logs, and gives up only the nodes that are named
- [416](416-formats-gaps-and-sleepers.md) Three more guesses of the tools
- [417](417-files-as-backups-leave-them.md) An import takes files as backups leave them
- [470](470-breaking-the-fixes.md) Trying to break identity, access, watches, health and the upgrade
- [471](471-adopting-closes-the-original.md) Adopting a copy closes its original
- [472](472-a-second-reading-of-their-tests.md) A second reading of the tests that those fixes deleted or changed
- [475](475-trying-to-break-settings-blocks-repair-and-recovery.md) An attempt to break the settings, the blocks, the repairs and the recovery
- [476](476-a-second-reading-of-the-changed-tests.md) A second reading of the tests that 405 to 417 changed
- [450](450-opening-what-was-stored.md) Opening what v0.2.0 stored: format 11 for the head alone, and stored fixtures
- [455](455-renewals-leave-the-log.md) Renewals of key leases leave the log
- [405](405-settings-belong-to-the-cluster.md) Settings belong to the cluster
- [406](406-blocks-of-revisions.md) Blocks of revisions

## Since v0.4.0

- [910](910-ci-side-by-side.md) CI runs its tests side by side
- [911](911-a-second-reading-of-the-lengthened-poll.md) A second reading of the poll that 6209f082 lengthened
- [935](935-what-a-repeat-may-see.md) What a repeat may see, and who wrote an entry
- [955](955-profiles-of-real-stores.md) Profiles of real stores
- [956](956-no-single-request-or-path.md) No single request or path holds anything up
- [957](957-chunks-in-folders.md) Chunks lie in a folder for each thousand entries
- [930](930-what-a-time-means.md) What a time means: commits and the store's clock, beside each stamp
- [931](931-calls-through-a-balancer.md) Calls through a balancer: tickets, and a path that only Cairn knows
- [960](960-an-encoding-in-place-of-a-path.md) An encoding in place of a path, and other faults of the new calls
- [961](961-a-spare-lease-id.md) A spare lease id
- [945](945-dice-of-their-own.md) Each node, path, request and fault of the simulation has dice of its own
- [946](946-giving-way-only-to-a-successor.md) A leader gives way only to a node that can take over
- [976](976-trying-the-cuts.md) Trying the cuts, and a second reading of the simulation's changed tests
- [940](940-old-states-keep-only-keys.md) Old states keep only keys, and a role's change is logged as that change
- [941](941-expiry-keeps-up.md) Expiry keeps up with grants
- [963](963-trying-times-leases-and-roles.md) Trying `--time`, key leases and roles, and a second reading of their tests
- [925](925-a-backup-that-checks-itself.md) A backup that checks itself
- [966](966-a-stop-that-waited-for-the-disk.md) A stop that waited for a slow disk
- [970](970-trying-the-stores.md) Trying the repeats, the lookups and the chunks' folders
- [980](980-what-the-fixes-since-v0.4.0-cost.md) What the fixes since v0.4.0 cost
- [981](981-zstd-on-a-busy-stream.md) zstd on a busy stream
- [982](982-one-command-for-the-target.md) One command for the target
- [985](985-the-manual-for-a-newcomer.md) The manual, for an engineer who is new to Cairn
- [986](986-a-clones-leader-as-a-peer.md) A clone's leader as a peer
- [987](987-three-more-models.md) Three more models
- [988](988-a-clone-and-no-backlog.md) A clone, and a node with no backlog
- [1040](1040-a-caretaker-for-reads.md) A takeover that stops no reads: seal, bid, dismiss
- [1000](1000-a-value-is-packed-once.md) A value is packed once, unless it needs its neighbours
- [1041](1041-what-is-left-in-series.md) What a takeover still does in series
- [1080](1080-a-head-that-a-peer-sends.md) A head that a peer sends
- [989](989-trying-the-look-at-a-start.md) Trying the look at a start, and the bound on repeated uploads
- [1030](1030-only-the-link-limits-the-uploads.md) Only the link limits the uploads
- [1031](1031-catching-up-from-the-backlogs-files.md) Catching up from the backlog's files
- [1032](1032-standing-by-for-an-upgrade.md) Standing by for an upgrade
- [1033](1033-what-a-restart-waits-for.md) What a voter's restart waits for
- [1050](1050-light-nodes.md) Light nodes
- [1051](1051-peers-before-the-bucket.md) Peers before the bucket
- [1052](1052-a-list-keeps-its-view.md) A list keeps its view
- [1010](1010-the-order-apart-from-the-values.md) A chunk keeps the order apart from the values
- [1011](1011-dealing-side-by-side.md) Dealing a storm side by side gained nothing
- [1020](1020-layers-and-outlines.md) A snapshot costs what has changed
- [1060](1060-one-fair-queue.md) One fair queue
- [1070](1070-why-the-target-collapsed.md) Why the target collapsed
- [1071](1071-watchers-at-the-target.md) Watchers at the target
- [1072](1072-cleaning-evenly.md) Cleaning the cache evenly
- [1073](1073-a-line-for-a-contested-key.md) A line for a contested key
- [1074](1074-figures-of-earlier-builds.md) Figures of earlier builds
- [1130](1130-one-loop.md) One loop for the sockets, the log and the fan-out
- [1131](1131-two-syncs-again.md) Why a write still waits for two syncs
- [1170](1170-ci-within-its-cores.md) CI within its cores
- [1210](1210-ci-in-turns.md) CI in turns
- [1220](1220-the-slowest-writes-again.md) The slowest writes, again
- [1221](1221-figures-since-v0.4.0.md) Figures of the builds between v0.4.0 and the last timings
- [1150](1150-an-idle-node-sleeps.md) An idle node sleeps
- [1151](1151-renewals-wait-for-company.md) Renewals wait for company
- [1152](1152-large-writes-and-slow-calls.md) A huge deletion, puts of 1 MB, and the calls that are slower than etcd's
- [1280](1280-cheaper-deletions-and-large-puts.md) A huge deletion waits less for memory, and a long previous value is only named
- [1120](1120-the-whole-target-on-nine-machines.md) The whole target on nine machines
- [1121](1121-followers-upload-the-chunks.md) Followers upload the chunks
- [1122](1122-as-many-processors-as-the-load-needs.md) As many processors as the load needs
- [1100](1100-three-copies.md) The leader sends about three copies
- [1101](1101-keeping-a-laggard.md) The log waits for a laggard, and the writes do not
- [1102](1102-only-the-values-that-it-watches.md) A light node gets only the values that it watches
- [1140](1140-a-series-of-writes.md) A series of writes is the unit of the step
- [1141](1141-the-cost-beside-the-step.md) A small write's cost beside the step
- [1260](1260-rules-beside-their-code.md) The design pages explain, and the rules stand beside their code
- [1265](1265-the-manual-followed-to-the-letter.md) The manual, followed to the letter
- [1250](1250-the-words-of-the-code.md) The manual keeps 25 terms, and this page keeps the rest
- [1230](1230-a-crowd-reads-its-own-keys.md) A crowd reads only its own keys
- [1231](1231-the-last-run-at-full-size.md) The last run at full size
- [1232](1232-memory-ready-before-a-collection.md) The leader's collections: five tries, and no change
- [1233](1233-a-busy-leader-is-not-starved.md) A busy leader is not starved
- [1240](1240-naming-the-long-conditions.md) Naming the long conditions, and why the product did not shrink

## Since v0.5.0

- [815](815-entries-that-only-the-head-had.md) Entries that only the head had
- [1290](1290-a-failure-keeps-its-evidence.md) A failure keeps its evidence
- [1291](1291-forcing-the-chance-failures.md) Forcing the failures that looked like chance
- [1300](1300-a-hole-in-the-backlog.md) A hole in the backlog
- [1320](1320-what-readiness-says-of-a-disk.md) What readiness says of a node's disk
- [1340](1340-setting-aside-what-is-not-proved.md) Setting aside what is not proved
- [1360](1360-what-a-backup-may-delete.md) What a backup may delete
- [1361](1361-an-undo-that-does-not-guess.md) An undo that does not guess
- [1362](1362-restores-of-one-backup.md) Restores of one backup
- [1380](1380-one-guard-for-a-place.md) 1380. One guard for a place in a queue
- [1381](1381-what-the-fixes-to-the-clients-cost.md) 1381. What the fixes to the clients cost
- [1400](1400-a-mark-names-the-voters.md) A mark names the voters
- [1410](1410-whatever-pays-a-rate-has-waited.md) Whatever pays a rate has waited for it
- [1510](1510-the-leader-says-who-is-behind.md) The leader says who is behind
- [1520](1520-one-turn-for-each-key.md) One turn for each key
- [1540](1540-a-bucket-that-takes-seconds.md) A bucket that takes seconds for each put
- [1550](1550-adopting-a-place.md) 1550. Adopting a place calls off its withdrawal
- [1570](1570-ten-times-through-a-stall.md) Ten times, through a stall
- [1571](1571-half-as-many-collections.md) Half as many collections
- [A run](runs/run-2027-01-10-what-the-fixes-since-v0.5.0-cost.md) What the fixes since v0.5.0 cost
- [1511](1511-how-fast-a-follower-takes-in-the-stream.md) How fast a follower takes in the stream
- [1500](1500-a-follower-that-is-behind-gains.md) A follower that is behind gains
- [1541](1541-walking-millions-of-keys.md) Walking millions of keys
- [1530](1530-a-storm-from-memory.md) A storm from memory is bulk work too

## Bugs

They have [their own index](bugs/README.md).
