# The journal's bugs

A page for each: who found it, how it showed, its cause, its fix and its test. [The decisions](../README.md) have their own index.

## Bugs

A page for each bug that outside checks of de2a8f9 found, or that we found while mending those: how it showed, its cause, the fix, the test and the cost.

- [X18](bug-X18-a-test-that-raced-its-own-cancellation.md) A test that raced its own cancellation
- [R6](bug-R6-a-write-passed-over.md) A write that waits for a value can starve
- [K10](bug-K10-one-point-of-a-sawtooth.md) A test judged one point of a sawtooth
- [M6](bug-M6-a-story-that-raced-with-its-watchers.md) The story of a damaged chunk raced with its own watchers
- [M7](bug-M7-a-head-that-was-read-too-late.md) A test read the old head too late
- [M8](bug-M8-tests-on-a-starved-machine.md) Tests that a starved machine could fail, and a restart that gave up on its port
- [K1, R5, P2](bug-K1-a-hiccup-in-an-outage.md) A hiccup while the bucket is down
- [V1, V5](bug-V1-a-value-is-known-by-its-key.md) A value is known by its key and revision
- [W2](bug-W2-long-keys-that-came-and-went.md) Long keys that came and went
- [X1, X2, P3, X12, X17](bug-X1-copies-that-outlive-their-callers.md) Copies of a Lock or a Campaign that outlive their callers
- [S1, G3, S2, S9, K5](bug-S1-the-gateways-streams.md) The gateway's streams, and strangers' large requests
- [O1](bug-O1-saved-logs-ignored.md) Recovering without the voters ignored their saved logs
- [O4](bug-O4-logs-of-an-earlier-loss.md) Logs from an earlier loss hid what a rebuild drops
- [O8](bug-O8-a-copy-that-ran-ahead.md) A wrong --bucket that named a copy wiped the unflushed logs
- [O7](bug-O7-two-recoveries.md) A recovery that lost to another said that it had succeeded
- [O6](bug-O6-the-last-copy.md) When the bucket was emptied, the advised step destroyed the last copy
- [M3](bug-M3-a-deleted-data-directory.md) A node whose data directory was deleted goes on voting
- [P5](bug-P5-answers-before-catching-up.md) A node with an empty disk answers before it has caught up
- [O13](bug-O13-a-stop-before-joining.md) A stop before joining exits 0, though the cluster needs that disk
- [W1](bug-W1-a-log-that-compresses-well.md) After writes that compress well, killed nodes run out of memory at every start
- [R4](bug-R4-a-thousand-killed-starts.md) After 1,024 killed starts, sound disks count as lost
- [K4, R7](bug-K4-a-restore-that-keeps-every-change.md) A restoring follower keeps every change, and so restores for ever
- [V2](bug-V2-ready-without-its-values.md) Ready without its values (narrowed, and open)
- [V9](bug-V9-a-sweep-that-waited.md) A sweep that waited forgot every value
- [V7](bug-V7-the-floor-rose-to-a-damaged-snapshot.md) The floor rose to a damaged snapshot
- [V8](bug-V8-a-lost-index-and-a-lost-chunk.md) A lost index and a lost chunk
- [W3](bug-W3-events-without-their-previous-versions.md) A slow watcher that compaction passed lost `prev_kv`
- [W9](bug-W9-no-checkpoint-after-a-compaction.md) No checkpoint followed a compaction until the next write
- [W4](bug-W4-held-back-by-a-slow-client.md) One slow client held back other clients' watches for ever
- [G4](bug-G4-a-stream-that-was-reset-for-ever.md) One damaged previous value reset a watch's stream for ever
- [K9](bug-K9-a-few-omitted-values.md) A few omitted previous values slowed a replay to below the write rate
- [X4, O10, X16, S14, S11](bug-X4-never-when-it-cannot-know.md) "Never" when it cannot know, and whose an id is
- [V3, W5, W6, W8, S4, S5, V4, W7, S13](bug-V3-values-in-no-account.md) Values that were loaded in no account
- [S3](bug-S3-unfinished-headers.md) Headers that were never finished
- [M4](bug-M4-a-deathwatch-that-misfires.md) A deathwatch that misfires leaves a node that nobody can connect to
- [M2](bug-M2-a-log-that-nobody-reads.md) A standard error that nobody reads freezes a node, and a closed one kills it
- [K3](bug-K3-a-small-node-that-starts-first.md) A small node that starts first leads for good, and writes get a false `NOSPACE`
- [X3, X10](bug-X3-not-the-current-cluster.md) Something answers that is not the current cluster
- [X9](bug-X9-a-read-only-node-is-asked-for-the-present.md) A read-only node was asked for the present, and answered with the past
- [O12, W10](bug-O12-a-read-only-node-follows-entry-by-entry.md) A read-only node follows entry by entry
- [X5, S6, X11](bug-X5-what-a-proxy-keeps-for-streams.md) What a proxy keeps for streams
- [X15](bug-X15-a-list-that-moves-after-a-compaction.md) A list that moves after a compaction
- [O2, G2](bug-O2-revisions-used-twice.md) A restore, a recovery or a move used revisions again
- [O9](bug-O9-an-interrupted-import.md) A recovery made an empty cluster of an interrupted import
- [O15](bug-O15-an-empty-answer.md) An empty answer passed for an empty listing
- [O14](bug-O14-other-json-as-the-head.md) A head overwritten with other JSON passed for another version's
- [O11](bug-O11-a-time-past-the-bucket.md) A restore to a time gave an earlier state than was asked for
- [K2, O5, F1](bug-K2-recover-refuses.md) `cairn recover` went ahead where an empty node would have done
- [G1, W11, X13](bug-G1-leases-behind-a-slow-bucket.md) Key leases behind a slow bucket
- [S8](bug-S8-leases-for-those-who-are-shut-out.md) Leases for those who are shut out
- [K8](bug-K8-a-bad-token-in-a-failover.md) A bad token in a failover
- [R1, P1](bug-R1-a-head-that-is-put-back.md) A node that was cut off goes on from a head that is put back
- [O3](bug-O3-the-same-head-under-another-etag.md) The same head under another ETag
- [R2, R3](bug-R2-records-that-cannot-be-read.md) Records that cannot be read
- [K2, O5, F1](bug-K2-advice-that-loses-nothing.md) Advice that loses nothing
- [K7](bug-K7-reads-without-voters-or-bucket.md) Reads without voters or the bucket
- [C1](bug-C1-no-checkpoint-on-streams-that-keep-breaking.md) A quiet watch whose stream kept breaking got no checkpoint
- [C2](bug-C2-a-refused-start-rewrites-the-manifest.md) A start on another cluster's bucket rewrote a crashed node's manifest
- [C3](bug-C3-a-failover-takes-longer-than-promised.md) A failover after a silent death takes longer than was promised (open)
- [S7](bug-S7-guesses-outlive-their-caller.md) Guesses that outlived their caller
- [S12](bug-S12-a-flood-refuses-a-bystander.md) A flood of writes had a bystander's refused
- [S15](bug-S15-forged-tokens.md) A forged token was checked three times
- [S13](bug-S13-a-fleet-signs-in.md) A fleet that signed in at once was refused
- [V6](bug-V6-only-the-followers-had-the-value.md) Only the followers had the value
- [M5](bug-M5-the-cache-took-every-descriptor.md) The cache of values took every descriptor
- [M1](bug-M1-a-disk-that-hangs.md) A disk that hangs
- [K6](bug-K6-frequent-takeovers.md) Frequent takeovers starved snapshots and deletion
- [S10, X14](bug-S10-idle-streams-and-sign-ins.md) Idle streams stopped sign-ins through a proxy
- [X7, P4](bug-X7-a-node-that-cannot-read-the-bucket.md) A node that cannot read the bucket kept its callers
- [Found while mending V3](bug-unread-json-shuts-others-out.md) One unread JSON response shut everyone out
- [L1](bug-L1-a-renewals-revision.md) A renewal at a revision by which its lease was gone
- [L2](bug-L2-a-refused-watchs-id.md) A refused watch used up an id after a move
- [L3](bug-L3-an-overtaken-stream.md) A stream of the present that ended as compacted
- [L4](bug-L4-cut-off-with-a-learner.md) A leader that was cut off with a learner kept the majority out
- [L5](bug-L5-an-old-request-for-a-seal.md) An old request for a seal closed an epoch in an outage
- [L6](bug-L6-time-to-live-in-an-outage.md) LeaseTimeToLive hung in an outage
- [L7](bug-L7-a-leader-adrift.md) A leader that was cut off from everything held its watches
- [X8, X6](bug-X8-when-to-leave-a-slow-node.md) When to leave a slow node (X6 is still open)
- [A1](bug-A1-a-watcher-from-further-ahead.md) A watcher that came from a higher revision missed every change
- [L9](bug-L9-a-winner-that-has-yet-to-speak.md) A healthy voter ended its watch streams
- [L11](bug-L11-a-stream-behind-thousands-of-calls.md) A watch stream starved behind unanswered calls
- [L8](bug-L8-healthy-in-an-outage.md) The status page said "healthy" in an outage
- [L10](bug-L10-a-wrong-address-or-name.md) Misleading advice for a wrong --peer-advertise or a duplicate --name
- [L12](bug-L12-the-last-batch.md) Damage to the last batch passed for a tear
- [L0](bug-L0-the-later-work.md) What the later work had found
- [J1](bug-J1-what-an-observer-missed.md) What an observer missed
- [J4](bug-J4-a-leader-that-is-a-day-ahead.md) A leader whose clock was a day ahead removed every token's record
- [J5](bug-J5-requests-that-take-turns.md) Requests that took turns on a slow connection were ended as stalled
- [J6](bug-J6-two-mistakes-that-passed-in-silence.md) etcd's data directory and a mistyped variable passed in silence
- [J3](bug-J3-renewals-during-a-restore.md) A follower that restored renewed no key lease
- [J2](bug-J2-a-quiet-watch-between-nodes.md) A quiet watch that is between nodes at a compaction
- [J13](bug-J13-reads-go-back-with-no-failover.md) Serializable reads went back with no failover
- [J0](bug-J0-cases-known-from-reading.md) Cases that were known only from reading
- [E2](bug-E2-a-renewals-header.md) The differential test took a renewal's header for linearizable
- [E3](bug-E3-a-json-campaign-held-up.md) A JSON Lock or Campaign that the network held up (open)
- [E1](bug-E1-no-leader-while-connections-are-reset.md) `no leader` from a proxy whose connections were only being reset
- [Q1](bug-Q1-a-halted-node-goes-by-old-users.md) A halted node saved a snapshot for a caller who had lost the right to one
- [Q2](bug-Q2-paid-for-and-never-sent.md) A quiet observer that had moved kept a proxy's memory
- [Q3](bug-Q3-refused-after-it-was-made.md) A JSON write of unknown outcome could be told that it was refused
- [Q4](bug-Q4-two-events-in-one-line.md) A test waited for ever if two events came in one response
- [Y1](bug-Y1-a-snapshot-short-of-the-bucket.md) A halted node saved a snapshot that fell short of the bucket
- [S16](bug-S16-wide-watches-depose-the-leader.md) A crowd of new wide watches deposed the leader
- [D1, D2, D3](bug-D1-responses-in-no-account.md) More responses that were in no account
- [H1](bug-H1-a-stranger-renews-through-an-old-copy.md) A stranger renewed leases through a node that had not heard of users
- [H2](bug-H2-each-node-lacks-another-value.md) No snapshot is taken while each node lacks another value
- [H3](bug-H3-saving-from-a-disk-that-hangs.md) Saving a snapshot from a node whose disk hangs never ended
- [U1, U2](bug-U1-a-write-behind-lists-at-a-proxy.md) At a proxy, other calls' responses make a write's outcome unknown
- [Z1](bug-Z1-timed-out-though-the-outcome-was-at-hand.md) A write whose response found no room was told `request timed out`, though its outcome was at hand
- [Z2](bug-Z2-its-own-cluster-taken-for-a-copy.md) A client took its own cluster for a copy, after a new endpoint for the store
- [Z3](bug-Z3-what-a-proxy-says-of-its-store.md) A proxy changed its name for the store, and reported an old leader with a new epoch
- [T1](bug-T1-two-winners-of-one-epoch.md) A follower mixed up two winners of one epoch
- [T2, T3](bug-T2-two-puts-outlast-a-renewal.md) Without voters, two puts of 2 s outlasted a renewal's wait (closed by [455](../455-renewals-leave-the-log.md))
- [R8](bug-R8-a-record-hides-another.md) One record hid another that told of a rollback
- [N1](bug-N1-a-snapshot-of-the-second-branch.md) A halted node saved a snapshot of the wrong branch
- [N2](bug-N2-recover-refused-an-empty-branch.md) `cairn recover` refused the halt that it is advised for
- [N3](bug-N3-a-halt-without-a-trace.md) The nodes halted, and `cairn recover` found nothing to mend
- [N4](bug-N4-outranked-by-a-false-takeover.md) A rebuild dropped confirmed writes, and said that they were none
- [R9](bug-R9-no-quorum-and-a-slow-bucket.md) Without a quorum, a very slow bucket stopped writes altogether
- [J14](bug-J14-put-back-with-its-memory.md) A machine that is put back with its memory can lose a write (open)
- [F1](bug-F1-replaced-under-its-own-name.md) A node that was replaced under its own name went on from a head that was put back
- [F2](bug-F2-a-restore-that-did-not-warn.md) `cairn restore` left out confirmed writes, and did not warn
- [F3](bug-F3-a-time-before-the-cluster-began.md) A restored cluster could be restored to a time before it began
- [F4](bug-F4-a-clock-that-steps-back.md) A restore to a time lacked a write, after the leader's clock had been set back
- [F5](bug-F5-a-read-only-node-ran-ahead.md) A read-only node ran ahead of the cluster (its cost is open)
- [F6](bug-F6-a-recovery-that-was-undone.md) A rebuild preferred a recovery that had been undone, and dropped every write since
- [F7](bug-F7-a-silent-learner.md) `cairn recover` did not mention a learner that had not answered
- [F8](bug-F8-a-halted-node-said-it-had-left.md) A halted node said that it had left, though its disk was needed
- [F9](bug-F9-a-format-that-was-not-refused.md) A bucket of the previous format was not refused
- [F30](bug-F30-no-key-changes.md) The bucket keeps growing while no key changes
- [J16](bug-J16-a-channel-that-is-only-closed.md) A watch's channel is closed with no error (open)
- [F31](bug-F31-the-newest-index.md) Losing the newest index and one chunk cost all earlier history
- [F10, F11](bug-F10-an-id-that-names-the-wrong-user.md) An id named the wrong user, who was told "never"; and `client.New` could panic
- [F12, F13](bug-F12-a-repeat-with-an-ended-token.md) A call that had to be made again failed for good, because its token had ended
- [F17](bug-F17-an-id-born-old.md) A fresh request id could be born ten minutes old
- [F19](bug-F19-a-stranger-holds-the-snapshot-lock.md) A stranger could make root's snapshot of a halted node fail
- [F18](bug-F18-the-example-after-a-burst.md) The example scheduler went blind after a burst of tasks
- [F16](bug-F16-created-ahead-of-its-replay.md) npm's watcher missed changes if its node died before their replay
- [F14](bug-F14-stranded-by-a-sync.md) A client that took its endpoints from the member list was stranded on a dead node (open for etcd's own client)
- [F15](bug-F15-a-modest-proxy-in-a-flood.md) Without users, a flood still had a modest proxy's writes refused
- [F20](bug-F20-no-room-to-be-told.md) Thousands of watches whose tokens had ended were closed for good
- [F21](bug-F21-a-quiet-watch-and-its-token.md) A quiet watch that had outlived its token was told of a compaction at a failover
- [M9](bug-M9-timers-that-were-due-at-once.md) A test of key leases crashed the race detector now and then
- [M10](bug-M10-a-full-disk-and-an-emptied-one.md) The simulation emptied one voter's disk while another's had been full from its start
- [F22](bug-F22-a-repeat-as-another-user.md) A write was applied twice if its repeat was taken for another user
- [F23](bug-F23-created-behind-its-start.md) npm's watcher got events twice after it had resumed at a node that was behind
- [F24](bug-F24-a-quiet-watch-and-a-newer-token.md) A quiet watch of package `client` was still told of a compaction, once its client had opened another stream
- [F25](bug-F25-back-to-the-original.md) A client wrote to the cluster that `SetEndpoints` had taken it away from
- [F26](bug-F26-a-lost-voters-address.md) A stock client that synced moved to another cluster, which had a lost voter's address
- [F32](bug-F32-a-short-ttl-after-one-stall.md) One stall makes the answer to a renewal short (closed by [455](../455-renewals-leave-the-log.md))
- [F33](bug-F33-pauses-on-slow-links.md) On slow links to all followers, confirmations pause for over a second (narrowed, and open)
- [F40](bug-F40-sent-to-a-second-winner.md) A halted node with a confirmed write sent the operator to one that lacked it
- [F41](bug-F41-a-later-epoch-of-another-branch.md) A record of a second branch could replace a namesake's that told of the first
- [F42](bug-F42-a-recovery-kept-an-opening-entry.md) A recovery without voters could keep a second winner's log
- [F43](bug-F43-one-unreadable-leftover.md) One leftover chunk that could not be read stopped all deleting
- [F50](bug-F50-a-sync-at-a-learner.md) Package `client` was stranded by a sync that a learner answered
- [J19](bug-J19-a-path-that-loses-large-answers.md) A node whose path lost only large packets kept getting new callers
- [F51](bug-F51-a-stranger-stops-a-stored-id.md) A stranger could stop the first write under a stored id that names nobody (narrowed, and open)
- [F55](bug-F55-an-undone-rebuild-by-a-fast-clock.md) An undone rebuild's head passes if the command's clock was ahead (its cost is open)
- [F60](bug-F60-an-undone-recovery-of-voters.md) The head of an undone recovery of voters passes if the leader slept through it
- [F70](bug-F70-another-format-without-its-head.md) A bucket of another format was rebuilt if its head was lost (narrowed, and open)
- [F71](bug-F71-a-certificate-that-was-never-loaded.md) A replaced certificate was never loaded
- [F72](bug-F72-a-read-only-node-took-anothers-disk.md) A read-only node took another cluster's data directory
- [F76](bug-F76-verify-stopped-early.md) `cairn verify` did not name every damaged object (narrowed, and open)
- [F77](bug-F77-a-hand-over-in-an-outage.md) `etcdctl move-leader` during an outage of the bucket stopped all reads
- [F78](bug-F78-one-object-that-cannot-be-deleted.md) One object that could not be deleted stopped all deleting
- [F79](bug-F79-a-chunk-that-was-put-back.md) A chunk that was put back stayed damaged, if it had been indexed while it was away
- [F80](bug-F80-a-recovery-that-was-shut-out.md) `cairn recover` went on without nodes that were running, and lost their writes (narrowed, and open)
- [F85](bug-F85-applied-and-told-to-try-again.md) A write without an id was told "applied" with a code on which npm's client repeats it
- [F86](bug-F86-the-example-and-a-node-that-hangs.md) The example scheduler stopped when one node hung
- [F87](bug-F87-a-proxy-of-an-earlier-build.md) A proxy of an earlier build was not refused, and failed calls
- [F88](bug-F88-a-reader-waited-for-its-own-budget.md) A reader of a missing index could wait for ever, and hold up all downloads
- [F89](bug-F89-a-restore-to-the-next-second.md) A restore to a moment less than a second ahead lacked the writes until then
- [F95](bug-F95-a-name-that-no-snapshot-holds.md) A role with a very long name made `etcdctl snapshot save` fail
- [F56](bug-F56-voters-with-full-disks.md) A new cluster makes voters of nodes whose disks are full
- [R12](bug-R12-a-head-outlasts-its-lease.md) Without a quorum and on a very slow bucket, each head outlasts its own lease
- [R10, R11](bug-R10-a-third-bid.md) A takeover after a head was put back lost writes that only the voters held
- [F96](bug-F96-only-the-head-cannot-be-put.md) Reads stop if only the head cannot be put
- [F81](bug-F81-a-refusal-that-nobody-heard.md) After 7 s without a leader, Python's and npm's new watches were dead, with no error
- [F82](bug-F82-a-refusal-stopped-the-other-watches.md) Revoking the right to one key stopped an npm client's other watches for good
- [F83](bug-F83-a-change-of-rights-and-a-quiet-watch.md) A change of rights ended quiet watches of package `client` and the proxy as compacted (open at a node itself)
- [F84](bug-F84-a-sign-in-at-a-node-that-is-cut-off.md) One follower that was cut off ended watches of stock Go clients that have a password
- [F90](bug-F90-a-client-that-never-resumes.md) A node that was cut off silenced python3-etcd3gw's watches for good (its cost is open)
- [F91](bug-F91-a-client-that-reports-nothing.md) python3-etcd3gw is not told that its watch was refused or has ended (narrowed, and open)
- [F97](bug-F97-early-answers-are-short.md) While commits are slow, renewals are answered with short TTLs (closed by [455](../455-renewals-leave-the-log.md))
- [M11](bug-M11-two-responses-took-the-same-room.md) Two responses could take the same room, and have their client's next request refused
- [F101](bug-F101-no-reads-while-a-head-waits-for-its-record.md) Without voters, reads stop if puts fail in the middle of writes (open)
- [F93](bug-F93-a-second-compaction.md) A quiet watch that had just skipped one compaction was ended by the next (narrowed, and open)
- [F92](bug-F92-an-answer-for-another-watch.md) python3-etcd3 with a timeout gave one watch's events to another (narrowed, and open)
- [F94](bug-F94-a-refusal-ends-healthy-watches.md) One refused watch ends an npm client's healthy watches (partly open)
- [F98](bug-F98-a-client-that-retries-over-damage.md) npm's client retried without end if its only watch needed a damaged object (open through the proxy)
- [F99](bug-F99-a-client-that-spins.md) python3-etcd3 spun at a node that was left behind
- [F100](bug-F100-a-stale-token-taken-for-success.md) After a new password, python3-etcd3 watched again and silently got nothing (narrowed, and open)
- [F102](bug-F102-renewals-that-go-alone.md) With users, a stall can start an overload in which held leases expire (closed by [455](../455-renewals-leave-the-log.md))
- [F103](bug-F103-a-winner-that-went-on-bidding.md) A winner that heard late of its win held up its own record
- [F104](bug-F104-a-deaf-follower-wins-the-race.md) With two voters, a follower that cannot hear the leader can depose it
- [M12](bug-M12-two-true-verdicts.md) A test of the benchmark's checker got another true verdict
- [F110](bug-F110-one-forbidden-lease.md) One lease that its user might not renew made the others expire
- [F111](bug-F111-a-notice-that-repeats-an-event.md) Through the proxy, etcd's client 3.4 got an event twice
- [F112](bug-F112-a-permission-without-a-key.md) An imported permission that granted nothing in etcd granted every key
- [F113](bug-F113-behind-a-recovery.md) A read-only node that was behind a recovery called the current revision compacted
- [F114](bug-F114-verify-and-a-damaged-prelude.md) One lost chunk made `cairn verify` skip the rest of a prelude
- [F115](bug-F115-a-sign-in-at-a-node-that-starts.md) A node that had restarted without a leader ended the watches of stock clients with a password
- [F116](bug-F116-advice-that-destroys-the-last-copy.md) `cairn recover` said to restart the node that had the only copy
- [F117](bug-F117-a-token-that-others-refuse.md) While commits were slow, a node gave out tokens that the others refused (narrowed, and open)
- [F118](bug-F118-a-sign-in-at-a-node-that-stops.md) A clean stop of a node failed sign-ins through the proxy
- [F119](bug-F119-young-history-after-an-outage.md) After a long outage of the bucket, revisions of a few seconds were compacted
- [F120](bug-F120-one-bad-read-of-the-head.md) One read of the head that changed on the way halted a node
- [F121](bug-F121-uploads-of-an-ended-epoch.md) A deposed leader's uploads kept their memory
- [F122](bug-F122-a-slow-replay-of-small-chunks.md) A node that replayed many small chunks was not ready in time (the simulation's fault)
- [815](../815-entries-that-only-the-head-had.md) A recovery lost everything after entries that only the head had
- [J27](bug-J27-a-put-that-changed-on-the-way.md) One bit that changed on the way to the bucket lost a confirmed write

## Bugs of 13136ef0

- [N12 and reports-U3](bug-known-N12-a-slip-makes-an-empty-store.md) A slip in the settings made an empty store answer for a full one
- [reports-U4](bug-reports-U4-a-mark-hides-a-variable.md) A byte order mark turned encryption off
- [reports-U5](bug-reports-U5-characters-that-do-not-show.md) Errors did not name the stray character that caused them
- [guards-S1](bug-guards-S1-a-proxy-held-what-it-decoded.md) A stranger took a proxy to ten times its limit on bytes
- [guards-S2](bug-guards-S2-a-long-end-of-a-range.md) One user's compares over long keys held up all writes
- [guards-S3](bug-guards-S3-keys-on-leases-count-twice.md) Long keys on leases took a node past its memory
- [store-D1 and record-A1](bug-store-D1-a-smaller-value-in-a-full-store.md) A full store refused a put that freed room
- [store-D2 and store-D3](bug-store-D2-views-of-the-past-outgrew-memory.md) Reads of one key at old revisions took a node past its memory
- [clients-E1](bug-clients-E1-no-leader-but-revoked.md) `Revoke` returned `no leader`, and the lease was revoked
- [clients-E10](bug-clients-E10-npm-is-told-refused.md) npm's put was told "refused, not applied", and was applied
- [clients-E2](bug-clients-E2-proxy-says-refused-but-revoked.md) Through a proxy, `Revoke` returned "refused, not applied", and was applied
- [core-1](bug-core-1-ok-for-a-write-that-root-called-off.md) A write that root had called off was answered with success
- [guards-S4](bug-guards-S4-a-dead-token-works-again.md) A token that had ended worked again
- [known-E3](bug-known-E3-a-late-lock-without-an-id.md) A late `Lock` without a request id takes a place again (open)
- [record-A3](bug-record-A3-copies-get-opposite-answers.md) Two copies under one id got opposite answers
- [record-A9](bug-record-A9-a-first-copy-is-refused-though-applied.md) A first copy was told "refused, not applied" after a second had been applied
- [callers-2](bug-callers-2-a-balancer-that-repeats-a-put.md) Behind nginx, a sound store was called unsafe
- [stores-L5](bug-stores-L5-one-404-from-gcs.md) One passing 404 on `gs://` ended a node that was starting
- [stores-L6](bug-stores-L6-names-that-end-in-a-dot.md) On Azure, nodes whose names end in a dot never found each other
- [A restore, or a restart of all nodes, without `--retention` shortened it to two hours](bug-a-missing-flag-shortens-the-retention.md) 
- [known-N18](bug-known-N18-the-imports-temporary-file.md) The import's temporary file was not encrypted
- [known-N3](bug-known-N3-one-error-leaves-the-family.md) One passing error let histories share revisions
- [known-N30](bug-known-N30-a-fence-that-went-up-late.md) A fence could go up after the switch was called off
- [known-N4](bug-known-N4-adopt-can-leave-two-homes.md) `cairn adopt` could leave two live clusters
- [known-N7](bug-known-N7-a-database-that-ends-in-zeros.md) A database whose end was zeros was imported
- [known-N8](bug-known-N8-users-left-behind.md) A change to etcd's users could be left behind in silence
- [known-N9](bug-known-N9-undo-brings-back-a-deleted-key.md) `cairn undo` brought back a key that was made and deleted meanwhile
- [known-X10](bug-known-X10-an-exact-clone.md) Nodes served an exact clone of the store
- [moving-H2](bug-moving-H2-the-revision-before-etcds-compaction.md) After a live import, `cairn undo` deleted a key that it should have put back
- [moving-H3](bug-moving-H3-a-record-got-the-password.md) A record in the bucket was sent root's password and the data
- [moving-H4](bug-moving-H4-a-forged-plain-backup.md) `cairn restore` with the key took forged data
- [moving-H5](bug-moving-H5-entries-without-a-salt.md) An imported value could be worked out from the head
- [moving-H6](bug-moving-H6-nodes-wrote-under-a-dropped-key.md) Nodes wrote new data under a key that was dropped
- [moving-H7](bug-moving-H7-a-failed-member-ended-the-copy.md) The import exited when a member of etcd failed during the copy
- [moving-H9](bug-moving-H9-a-cut-off-node-stalled-the-switch.md) One node that was cut off stalled the switch
- [operator-G1](bug-operator-G1-a-backup-of-a-moved-cluster.md) After a move, the backup stopped growing and said that it was current
- [operator-G10](bug-operator-G10-a-restore-makes-an-empty-cluster.md) `cairn restore` exited with 0 and an empty cluster
- [operator-G12](bug-operator-G12-a-damaged-object-counted-as-copied.md) `cairn backup` reported a revision, and nothing could be restored
- [operator-G13](bug-operator-G13-nodes-serve-an-unfinished-copy.md) Nodes served an unfinished copy with no `cairn adopt`
- [operator-G3](bug-operator-G3-a-backup-that-lost-a-chunk.md) `cairn verify` passed a backup that had lost a chunk
- [operator-G5](bug-operator-G5-undo-stops-for-good.md) `cairn undo` stopped for good at a value of over 2 MiB, or under a low `--max-txn-ops`
- [operator-G6](bug-operator-G6-a-sound-backup-called-damaged.md) `cairn verify` called a sound backup damaged while old objects expired
- [operator-G7](bug-operator-G7-undo-goes-by-a-checksum.md) `cairn undo` left a changed value that had the old one's checksum
- [operator-G8](bug-operator-G8-a-time-that-a-copy-does-not-reach.md) `restore --time` and `undo --time` gave an older state for a time that a copy does not reach
- [operator-G9](bug-operator-G9-a-backup-takes-a-second-history.md) A nightly backup took a second history, and then expired the first
- [reports-U1](bug-reports-U1-etcd-3.5-wrote-again.md) etcd 3.5 confirmed deletions after the switch
- [stores-L2, operator-G2](bug-stores-L2-adopt-takes-a-copy-that-lacks-objects.md) `cairn adopt` took a copy that lacked objects, and closed the sound original
- [stores-L3, operator-G4](bug-stores-L3-a-closed-original-goes-on-serving.md) An original that `cairn adopt` had closed went on confirming writes
- [stores-L8](bug-stores-L8-adopt-closes-the-bucket-that-it-adopts.md) `cairn adopt` closed the very directory that it was to adopt
- [callers-3](bug-callers-3-a-json-stream-that-begins-idle.md) A JSON stream was ended if its first request came after 10 s
- [core-4](bug-core-4-one-damaged-certificate.md) A CA file with one damaged certificate was taken for good
- [tools-1](bug-tools-1-a-read-only-node-saved-an-old-snapshot.md) A read-only node that had lost the bucket saved an old snapshot
- [known-N17](bug-known-N17-clean-stop-with-the-only-good-copy.md) Every node exited with 0 while it had the only good copy
- [known-N5](bug-known-N5-one-bad-bit-dropped-the-backlog.md) One bad bit dropped a node's whole backlog, and its log
- [known-N6](bug-known-N6-later-logs-deleted-what-was-set-aside.md) Later logs deleted what was set aside
- [operator-G11](bug-operator-G11-recover-passed-over-a-stopped-learner.md) `cairn recover` passed over a stopped learner that had the only copy
- [outages-P1](bug-outages-P1-a-start-on-a-copy-deleted-the-backlog.md) A start with the `--bucket` of a copy deleted the backlog
- [replication-B2](bug-replication-B2-a-hung-disk-with-a-backlog.md) A leader whose disk hung with a backlog stopped all writes
- [replication-B3](bug-replication-B3-a-restore-waited-for-a-hung-disk.md) A node whose disk hung never ended a restore
- [stores-L4](bug-stores-L4-a-bad-sector-in-a-snapshot.md) One unreadable snapshot in a `file://` bucket kept the node from starting
- [tools-2, tools-3](bug-tools-2-adopt-reopens-a-closed-home.md) `cairn adopt --from` made a second home from an original that had moved on
- [tools-7](bug-tools-7-a-restore-overwrites-the-familys-ledger.md) A restore from a backup into the old prefix overwrote the family's ledger
- [callers-1](bug-callers-1-a-repeated-grant-gets-anothers-lease.md) A repeated grant was given somebody else's lease
- [clients-E4](bug-clients-E4-a-progress-request-pins-a-stream.md) A progress request kept a watch stream from moving back to its zone
- [clients-E8](bug-clients-E8-a-clean-stop-ends-quiet-watches.md) A clean restart ended stock clients' quiet watches as compacted
- [known-F51](bug-known-F51-a-stranger-stops-a-write.md) Another user can stop a write whose request id names nobody (open)
- [known-F93](bug-known-F93-a-compaction-ends-a-watch-in-replay.md) A quiet watch was ended by a compaction that came while it was in replay
- [record-A11](bug-record-A11-a-quiet-watch-ends-when-its-node-restores.md) A quiet watch ended as compacted when its node caught up from the bucket
- [record-A7](bug-record-A7-a-filtered-watch-ends-as-compacted.md) A filtered watch ended as compacted, though it was owed nothing
- [store-D4](bug-store-D4-progress-reaches-a-later-watch.md) The answer to a progress request reached a watch that was made after it
- [store-D5](bug-store-D5-a-header-ahead-of-its-events.md) The header of a cancellation was ahead of the watch's events
- [tools-5](bug-tools-5-undo-brings-back-a-dead-lock.md) `cairn undo` brought back a dead holder's lock if the lease's id had been granted again
- [tools-6](bug-tools-6-verify-passes-an-emptied-prefix.md) `cairn verify` exited with 0 on a prefix that was emptied as it ran
- [weakened-37](bug-weakened-37-a-watch-outlives-its-password.md) A watch outlived its user's password
- [weakened-42](bug-weakened-42-a-connection-outlives-its-certificate.md) An open connection outlived its client's certificate
- [N43](bug-known-N43-a-flipped-bit-in-the-format.md) A flipped bit in the head's format number (not reproduced)
- [stores-L7](bug-stores-L7-close-left-connections.md) `embed`'s `Close` left goroutines and sockets
- [moves-1](bug-moves-1-tools-take-a-clone-for-the-home.md) `backup`, `restore --time` and `undo --time` took an exact clone for the home
- [moves-3](bug-moves-3-an-upgraded-backup-forgets-what-it-reported.md) After the first run on an older backup, `cairn verify` passed a lost chunk again
- [callers-4](bug-callers-4-a-resumed-watch-goes-back.md) A watch from the present was given a write from before it (open in part)
- [callers-5](bug-callers-5-time-to-live-says-0.md) `LeaseTimeToLive` said 0 of a live lease
- [clients-E3](bug-clients-E3-watches-end-at-a-full-node.md) A node died, and watches behind a proxy ended though another node had room
- [clients-E5](bug-clients-E5-json-callers-do-not-spread.md) A proxy put all its JSON callers on one node, and never moved a JSON watch
- [clients-E6](bug-clients-E6-a-paused-reader-is-cut-off.md) A watcher on HTTP/2 that stops reading for 45 s is cut off (open)
- [clients-E7](bug-clients-E7-a-fragmented-watch-hangs.md) Through a proxy, a watch in fragments got no event and no error
- [clients-E9](bug-clients-E9-a-long-campaign-with-an-id.md) A `Campaign` with a request id failed at a failover, if it had waited for eleven minutes
- [core-2](bug-core-2-a-restore-ends-a-watch.md) After a new password, a node's catch-up ended that user's watches
- [core-3](bug-core-3-a-read-only-node-denies.md) A read-only node denied a right, a user or a token that had been confirmed
- [core-5](bug-core-5-the-64th-request-ends-a-watch.md) After a new password, the 64th request on a stream ended its watches
- [known-F100](bug-known-F100-a-refusal-taken-for-success.md) python3-etcd3 takes a refused watch for a running one (open)
- [known-F117](bug-known-F117-a-token-that-others-refuse.md) Other nodes refuse the tokens of a node that cannot write (narrowed, and open)
- [known-F14](bug-known-F14-stranded-by-a-sync.md) etcd's Go client with `AutoSyncInterval` can be left with no address that works (open)
- [known-F90](bug-known-F90-requests-waits-out-a-cut.md) A node that is cut off keeps the JSON watches of Python's `requests` (open)
- [known-F91](bug-known-F91-a-client-that-reports-nothing.md) python3-etcd3gw falls silent when its watch is refused or ends (open)
- [known-F92](bug-known-F92-an-answer-for-another-watch.md) python3-etcd3 can give one watch's events to another (open)
- [known-F94](bug-known-F94-a-refusal-ends-npms-watches.md) With npm's etcd3, a new watch with a stale token ends the client's others
- [known-F98](bug-known-F98-npm-retries-over-damage.md) Through the proxy, npm's etcd3 retried without end if its only watch needed a damaged object
- [known-N2](bug-known-N2-a-cluster-runs-past-its-block.md) A cluster that could not take another block ran on into the next
- [known-N21](bug-known-N21-a-copy-of-the-pass.md) A copy of a node's pass let a stranger join during an outage
- [known-N22](bug-known-N22-a-retired-key-was-still-needed.md) A retired key could still be needed, or still read data
- [known-N24](bug-known-N24-what-a-stranger-learns.md) A caller without credentials learns two revisions
- [known-N33](bug-known-N33-a-renewal-is-told-less.md) In a flood, a renewal was told 9 s of 10 (open)
- [known-N40](bug-known-N40-a-slow-answer-has-too-long-a-ttl.md) A TTL is too long if its answer takes over 200 ms to reach the client (open)
- [known-N41](bug-known-N41-checks-of-health-mislead.md) Checks of health misled
- [known-N42](bug-known-N42-stops-that-are-not-clean.md) A call failed as the last node stopped, and a read-only node stayed ready without its key
- [known-N49](bug-known-N49-the-go-client-panics.md) etcd's Go client can panic with "send on closed channel"
- [known-N52](bug-known-N52-a-deleted-users-certificate.md) A deleted user's certificate could use leases
- [kubernetes-W1](bug-kubernetes-W1-a-rollout-in-an-outage.md) `helm upgrade` stopped a pod while none was ready
- [moves-2](bug-moves-2-an-empty-prefix-is-no-proof.md) `cairn adopt` took an empty prefix for proof that there was no other home
- [moves-5](bug-moves-5-a-move-splits-the-ledger.md) After a move, one family had two ledgers, which gave out the same block
- [moves-6](bug-moves-6-a-live-replica.md) A node at a live replica of the store is let in, and takes over there
- [moves-7, moves-4](bug-moves-7-a-node-waits-while-it-is-needed.md) A node waited at a new endpoint while a takeover or a recovery needed it
- [moving-H1](bug-moving-H1-an-interrupted-copy.md) An interrupted live import could not be run again
- [moving-H8](bug-moving-H8-a-change-of-key-missed-leftovers.md) After a change of key, the old one still read what an interrupted restore had left
- [reports-U2](bug-reports-U2-the-image-could-not-restore.md) The image could not restore, undo or import
- [A daily backup had gaps, and succeeded](bug-a-daily-backup-has-gaps.md) 
- [A draft took an object that it had not read](bug-a-draft-took-an-object-unread.md) 
- [answers-3](bug-answers-3-mixed-builds-run-out-of-ids.md) Beside a proxy of another build, writes that change nothing hung
- [answers-6](bug-answers-6-npm-holds-a-lock-for-good.md) After one timed-out write, npm's `lock.acquire()` held the lock for good
- [known-N45](bug-known-N45-no-verdict-counted-as-a-pass.md) A check with no verdict counted as passed
- [known-N50](bug-known-N50-a-rule-forbade-a-promised-limit.md) The rule `served` forbade what promise 9 allows
- [store-D6](bug-store-D6-a-first-page-kept-no-view.md) A list's first page kept no view
- [store-D7](bug-store-D7-reads-wait-behind-the-bucket.md) In an outage, reads that need no bucket waited behind those that do
- [disks-1](bug-disks-1-a-saved-log-was-outgrown.md) `cairn recover` took a saved log for all that its node held, though the node had fetched more
- [disks-2](bug-disks-2-a-full-disk-hid-the-hole.md) A start with a bad backlog file on a full disk hid the damage
- [disks-3](bug-disks-3-a-backlog-was-never-saved-again.md) After a saved chunk was lost, `cairn recover` led to `--accept-loss`, though a node had every write
- [disks-4](bug-disks-4-recover-did-not-wait-for-damaged-nodes.md) `cairn recover` went on while damaged nodes were still saving their pieces
- [disks-5](bug-disks-5-a-node-left-and-was-then-counted.md) A node exited with 0, and the leader then confirmed a write on its acknowledgement
- [known-J14](bug-known-J14-a-leader-put-back-with-its-memory.md) A leader that was put back with its memory used revisions twice
- [known-J26](bug-known-J26-round-trips-of-two-seconds.md) Nodes with a round trip of over two seconds never connected
- [known-N10](bug-known-N10-a-head-put-back-twice.md) A head that was put back twice within half a second gave two histories
- [known-N11](bug-known-N11-two-winners-with-no-records.md) Two winners of one epoch both lead if the records are deleted with the head
- [known-N13](bug-known-N13-a-rollback-with-the-records.md) A leader that was away went on from a head that was put back with the records
- [known-N14, known-N15](bug-known-N14-a-disk-that-is-put-back.md) A disk that is trusted and put back loses its last writes
- [known-N16](bug-known-N16-a-quorum-that-was-given-up.md) A quorum that `cairn recover` has given up went on answering reads
- [known-N25](bug-known-N25-a-leader-dies-as-an-outage-begins.md) No heir replaces a leader that dies as an outage begins
- [known-N26](bug-known-N26-the-line-stays-shut.md) The line of succession stayed shut if a voter died as an outage began
- [known-N29](bug-known-N29-a-flood-over-slow-links.md) Under a flood over slow links, a leader dropped its voters
- [known-N36](bug-known-N36-memory-in-a-long-restore.md) A follower in a long restore passed its bound on memory
- [known-N37](bug-known-N37-a-backlog-does-not-drain.md) A backlog was still on the disks a minute after the faults had ended
- [known-N38](bug-known-N38-a-slow-restore-begins-again.md) A node was not ready a minute after the bucket had returned
- [known-R1c](bug-known-R1c-one-more-put.md) A leader that was cut off puts the head once more, over an older one that was put back
- [moves-8](bug-moves-8-an-emptied-backup-looked-healthy.md) A backup that was emptied under `--follow` looked healthy
- [moves-9](bug-moves-9-a-lost-first-chunk.md) A backup's lost first chunk was not copied again
- [outages-P2](bug-outages-P2-an-heir-that-was-away.md) An heir that was away for a lease served nothing until the bucket was back
- [replication-B1](bug-replication-B1-replicas-change-in-an-outage.md) A change of `--replicas` that fell due in an outage stopped all writes
- [replication-B4](bug-replication-B4-a-pause-early-in-an-outage.md) After a short pause early in an outage, two of three voters were no quorum
- [stores-L1](bug-stores-L1-own-history-filled-the-disk.md) `cairn serve` filled its disk with its own history, for good
- [tools-10](bug-tools-10-no-guest-after-a-clean-stop.md) A node that stopped cleanly as an outage began did not come back as a guest
- [tools-4](bug-tools-4-the-last-copy-lacked-confirmed-writes.md) `last-copy-*.db` lacked confirmed writes that its node held
- [tools-8](bug-tools-8-a-recovery-lets-one-flag-set-replicas.md) After `cairn recover` on a bucket of v0.2.0, the first node's flag set `--replicas`
- [tools-9](bug-tools-9-recover-passed-over-a-guest.md) `cairn recover` passed over a guest that held confirmed writes
- [keys-3](bug-keys-3-undo-and-history-without-leases.md) `cairn undo` trusted history that cannot show a lease's end
- [known-J17](bug-known-J17-memory-of-a-small-node.md) A small node may not fit its memory
- [known-J22](bug-known-J22-slow-readers.md) A slow reader, a guesser or a greeting may hold others up
- [known-N19](bug-known-N19-unread-responses.md) A client that wrote and never read got others refused
- [known-N20](bug-known-N20-callers-that-never-read.md) Callers that never read keep large responses waiting at a proxy (narrowed, and open)
- [known-N23](bug-known-N23-one-user-fills-the-quota.md) One user can fill the quota for everyone
- [known-N27](bug-known-N27-a-list-that-moves.md) A long list that moves to another node reads the bucket for most pages
- [known-N28](bug-known-N28-a-proxy-without-processor-time.md) A proxy that lacks processor time collapses in an overload
- [known-N31](bug-known-N31-stalls-with-no-known-cause.md) Stalls with no known cause
- [known-N32](bug-known-N32-an-old-read-that-hung.md) A read of an old revision once hung in an outage
- [known-N34](bug-known-N34-calls-time-out-in-an-overload.md) In an overload, calls time out where they should be refused
- [known-N35](bug-known-N35-watchers-behind-a-proxy.md) Watchers behind a proxy fall far behind in an overload
- [known-N39](bug-known-N39-a-snapshot-with-no-room.md) A snapshot can fail as compacted on a node with no room
- [stress-T1](bug-stress-T1-a-lease-with-very-long-keys.md) The end of a lease with very long keys took a node past its memory
- [answers-4](bug-answers-4-a-restart-follows-an-edited-head.md) A node that restarts follows a head that was edited to name the old key
- [heads-1](bug-heads-1-nospace-does-not-clear.md) A single node's `NOSPACE` did not clear until its disk had more room
- [keys-1](bug-keys-1-a-dead-node-opens-a-clone.md) A node that had been killed opened a clone of a cluster that had stopped cleanly
- [keys-2](bug-keys-2-after-a-change-of-key-nodes-save-no-log.md) Under a head from before a change of key, nodes that started saved no log
- [keys-4](bug-keys-4-a-move-of-a-reused-prefix-splits-the-ledger.md) A move out of a prefix that was used again gave a family's ledger two homes
- [keys-5](bug-keys-5-back-from-a-failed-move-the-ledger-stays-away.md) Back from a move whose new store had failed, restores and recoveries were refused
- [known-J16](bug-known-J16-a-channel-is-closed-with-no-error.md) etcd's Go client closes a watch's channel with no error (open)
- [streams-1](bug-streams-1-one-watch-ends-the-others.md) Telling etcd's Go client why one watch had ended harmed its others
- [known-N44](bug-known-N44-promises-and-pages.md) Bugs stood as limits, and pages disagreed
- [known-N46](bug-known-N46-two-fixes-with-no-model.md) Two fixes of the protocol had no change to a model
- [known-N48](bug-known-N48-tests-that-fail-by-chance.md) Tests that failed by chance on a starved machine
- [known-N51](bug-known-N51-what-was-never-run.md) Cases that had never been run
- [callers-6](bug-callers-6-a-compaction-as-a-watch-resumes.md) A quiet watch of etcd's Go client ends as compacted if a compaction comes just as it resumes (open)
- [callers-7](bug-callers-7-a-grant-is-told-nospace.md) A repeated grant is told `database space exceeded`, though it was applied (open)
- [callers-8](bug-callers-8-haproxy-has-a-write-repeated.md) Behind HAProxy in `mode http`, a write without an id can be applied twice (open)
- [callers-9](bug-callers-9-a-cancellation-goes-unanswered.md) Through a proxy, the cancellation of a watch that had lost its right went unanswered
- [drills-1](bug-drills-1-the-last-copy-of-a-deposed-leader.md) The last copy with the highest number was a deposed leader's
- [drills-2](bug-drills-2-an-empty-voter-at-a-new-endpoint.md) An empty node that replaced a lost voter was shut out at a new endpoint
- [edges-3](bug-edges-3-full-by-memory-refuses-shrinking.md) A store that was full by memory refused to make a value smaller
- [guests-1](bug-guests-1-giving-up-a-guest-excused-a-gap.md) Giving up a node that had left cleanly excused a gap in the bucket
- [heads-2](bug-heads-2-a-standby-could-not-leave.md) A standby that was stopped after its leader had died exited with 1
- [known-X6](bug-known-X6-a-crowd-of-clients.md) A large fleet on package `client` falters if the nodes are short of CPU (open)
- [ledger-1](bug-ledger-1-a-stall-after-the-outage-lease.md) With `--succession`, a stall after the outage lease had ended stopped all reads
- [ledger-3](bug-ledger-3-leases-aged-during-a-clean-stop.md) A clean restart ended key leases that were held
- [ledger-4](bug-ledger-4-leases-aged-at-a-cut-off-leader.md) A held key lease ended while its leader was cut off
- [ledger-5](bug-ledger-5-ready-before-the-backlog-has-drained.md) Every node was ready while the bucket had none of an outage's writes
- [ledger-6](bug-ledger-6-a-young-revision-was-called-compacted.md) A read-only node said that the newest revision was compacted
- [moves-10](bug-moves-10-a-closed-original-in-use.md) Two ways to go on using an original that has moved
- [weakened-a18](bug-weakened-a18-a-refusal-and-other-users.md) A refusal under an id spoke only of one user's copies
- [ledger-2](bug-ledger-2-a-node-without-its-log-never-exits.md) A node that lost its data directory in an outage never exited
- [drills-3](bug-drills-3-a-small-skew-passed-for-the-present.md) With a clock a little behind, a backup or a restore passed without confirmed writes
- [drills-4](bug-drills-4-a-move-back-kept-a-retired-key.md) After a move back, a recovery asked for a key that had been destroyed
- [edges-1](bug-edges-1-another-cluster-behind-a-balancer.md) Behind a balancer that ends HTTP/2, package `client` used another cluster
- [edges-2](bug-edges-2-a-first-page-is-evicted.md) Twenty other reads with a limit took a list's view
- [edges-4](bug-edges-4-a-balancer-repeats-a-sole-copy.md) Behind a balancer that retries, a compare failed, and the write was then applied
- [ledger-7](bug-ledger-7-a-call-that-requires-a-leader-waits.md) A call that requires a leader waited up to 20 s without one
- [copies-1 to copies-9](bug-copies-holes-in-the-fixes-of-copies-and-keys.md) Holes in the fixes of copies and keys
- [quorum-1](bug-quorum-1-ready-before-it-votes.md) A restarted node was ready before it voted
- [known-R1a](bug-known-R1a-all-nodes-stay-halted.md) All nodes stay halted though the newest head is back
- [known-R1b](bug-known-R1b-one-node-stayed-halted.md) One node stayed halted while the others served
- [outage-1](bug-outage-1-a-backlog-test-that-failed-once.md) `TestABacklogOnTheDisksSurvivesItsLeader` failed once
- [quorum-2](bug-quorum-2-no-change-of-voters-without-listings.md) The voters do not change while the bucket refuses listings
- [quorum-4](bug-quorum-4-short-stalls-keep-a-seat-empty.md) On a slow bucket, a node with short stalls never got its vote
- [later-3, later-4](bug-later-3-a-recovery-during-a-change-of-key.md) After a recovery during a change of key, no node started
- [outage-2](bug-outage-2-catching-up-one-chunk-at-a-time.md) In an outage, a follower catches up one chunk at a time
- [traces-1](bug-traces-1-a-throttled-winner-never-serves.md) On a throttled bucket, a winner that had been away never served
- [last-2](bug-last-2-a-recovery-names-a-retired-key.md) After an old chunk was put back, a recovery named a retired key first
- [seeds-1](bug-seeds-1-a-needless-takeover-of-two-voters.md) Of two voters, one that is cut off could depose a live leader
- [calls-1](bug-calls-1-an-ended-token-times-out.md) Behind a balancer, a write whose token had ended was told `request timed out`
- [chores-1](bug-chores-1-ondelete-over-an-earlier-install.md) Kubernetes refused `OnDelete` over an earlier install
- [chores-2](bug-chores-2-an-override-that-stuck.md) `upgradeWhileNotReady` held for every later upgrade
- [chores-3, chores-4](bug-chores-3-adopting-again-missed-a-second-branch.md) After a move, one check passed and another failed, both wrongly
- [chores-5](bug-chores-5-a-linked-directory-counted-as-a-copy.md) A directory that was reached through a link counted as a copy
- [chores-7](bug-chores-7-a-copied-closing-ended-the-nodes.md) The original's closed head was copied to the new home, and ended its nodes
- [chores-8](bug-chores-8-three-small-ones.md) Three small faults of the commands
- [doors-1](bug-doors-1-paid-ahead-for-ever.md) Watches behind a proxy fell silent without end
- [doors-2](bug-doors-2-an-observer-of-an-empty-election.md) An observer of an empty election missed winners in a failover
- [doors-3](bug-doors-3-json-watchers-deadlock.md) One large revision stalled a node's JSON watchers, and most were cut off
- [doors-4](bug-doors-4-a-backup-on-a-disk-that-was-away.md) After its disk was away, a backup reported what it could not restore
- [doors-5](bug-doors-5-a-token-ends-amid-a-resume.md) A password that was set while etcd's Go client resumed its watches ended some for good
- [doors-6](bug-doors-6-one-error-misled-the-check.md) One passing error gave `cairn check` a false verdict
- [F93, the rest](bug-known-F93-the-bucket-has-dropped-the-stretch.md) A quiet watch that lags ends as compacted once the bucket has dropped that stretch (open)
- [lag-1](bug-lag-1-a-dropped-voter-stays-ready.md) A node behind a slow link stays ready after it has lost its vote
- [tally-2](bug-tally-2-a-hung-disk-stopped-handshakes.md) A hung disk stops TLS handshakes (open for nodes that ask for certificates)
- [tally-3](bug-tally-3-a-bad-backlog-file-stalled-watches.md) One bad file in the leader's backlog left watches silent
- [tally-4, tally-5](bug-tally-4-a-stalled-follower-kept-its-watchers.md) A follower that stood still kept its watchers in silence
- [waits-1](bug-waits-1-observers-and-candidates-at-a-cut-off-node.md) A node that was cut off kept its observers and candidates waiting
- [waits-2](bug-waits-2-a-waiter-whose-lease-has-ended.md) A `Lock` or a `Campaign` whose lease had ended went on waiting
- [waits-3](bug-waits-3-discovered-nodes-swap-addresses.md) A proxy used no node after those that it had discovered swapped addresses
- [waits-4](bug-waits-4-an-error-says-applied-and-refused.md) One error said both that a write was applied and that it was refused
- [waits-5](bug-waits-5-a-watch-in-no-account.md) A stream's first watch passed over the error of finding its account
- [weakened-a20](bug-weakened-a20-a-repeat-after-a-compaction.md) A repeat of a transaction whose reads had been compacted got no response
- [doors-7](bug-doors-7-readers-left-a-new-node.md) Clients that read serializably did not spread onto a new node
- [keeps-1](bug-keeps-1-a-chunk-under-the-mount-point.md) A head named a chunk that was put under the mount point
- [paths-1](bug-paths-1-a-paused-reader-keeps-its-accounts-room.md) A paused client keeps its account's room for responses
- [paths-3](bug-paths-3-an-empty-elections-observer-needs-the-bucket.md) An observer of an empty election that moves in an outage hears of no winner until the bucket is back
- [tally-6](bug-tally-6-a-leaders-failed-disk-in-an-outage.md) In an outage, a leader whose disk failed stopped all writes
- [tally-7](bug-tally-7-a-peer-vouched-for-unread-values.md) The last node that could read a value exited with 0
- [tally-8](bug-tally-8-a-long-lease-ended-a-short-one.md) While nothing could commit, a long lease ended a short one of its stream
- [votes-4](bug-votes-4-followers-are-ready-at-a-handover.md) Followers are ready for a moment at a handover while a backlog drains
- [wears-2](bug-wears-2-a-watch-ends-though-others-have-its-events.md) A watch ended as damaged, though two other nodes had its events
- [wears-4](bug-wears-4-unread-json-watchers.md) JSON watchers that do not read get others' JSON watches ended (open)
- [ends-2](bug-ends-2-one-rotten-value-drops-its-file.md) One rotten value in the cache cost the last copy of another
- [K1, in part](bug-K1-one-seal-before-an-outage.md) One seal before an outage deposed a leader that had a quorum
- [audit-1](bug-audit-1-a-recovery-beside-a-live-quorum.md) After one disk was put back, a recovery did not wait for a live quorum
- [blips-1](bug-blips-1-a-brief-read-error-counted-as-damage.md) A brief read error of a `file://` bucket ended watches as damaged
- [chores-6](bug-chores-6-a-copied-closing-halts-the-new-home.md) A job that still copies a closed original halts the new home (open in part)
- [errands-1](bug-errands-1-a-switch-into-a-full-store.md) A switch stopped etcd for good though the cluster was full
- [errands-2](bug-errands-2-an-interrupted-undo-could-not-be-taken-back.md) An undo that was interrupted in its first write could not be taken back
- [errands-3](bug-errands-3-a-long-flush-interval-failed-the-tools.md) With a `--flush-interval` above the lease, backup, restore and undo failed
- [errands-4](bug-errands-4-a-faster-predecessor-proved-the-present.md) After a failover to a slower clock, a backup or a restore passed without confirmed writes
- [errands-5](bug-errands-5-a-time-that-two-leaders-stamped.md) A time that two leaders had stamped was restored with no warning
- [errands-6](bug-errands-6-a-switch-advised-a-needless-import.md) `--switch` said to start over while the first run was still catching up
- [errands-7](bug-errands-7-undo-could-not-empty-a-full-store.md) `cairn undo` could not empty a full store
- [errands-8](bug-errands-8-a-revoked-user-during-an-import.md) Before the switch, the nodes served what was written after etcd had revoked the right
- [fringe-1](bug-fringe-1-a-busy-token-ends-while-writes-have-stopped.md) A busy token ends at the other nodes while writes have stopped (open)
- [fringe-2](bug-fringe-2-a-sign-in-outlasted-etcdctl.md) With users, etcdctl could not read at a node that had restarted while writes were stopped
- [fringe-3](bug-fringe-3-two-read-only-nodes-and-one-password.md) etcd's Go client cannot use two read-only nodes with a password (open)
- [fringe-4](bug-fringe-4-package-client-lost-a-first-watch.md) Package `client` lost a stream's first watches when its password was set
- [fringe-5](bug-fringe-5-two-small-ones-in-settings.md) Two small bugs in settings
- [fringe-6](bug-fringe-6-the-host-changed-directory.md) An embedded node with a relative `DataDir` ended when its host changed directory
- [fringe-7](bug-fringe-7-a-bad-list-held-up-a-removal.md) A bad list of revocations held up the removal of a CA
- [fringe-8](bug-fringe-8-a-quiet-election-kept-its-callers.md) An idle `Observe`, or a waiting `Lock`, outlived its user's access
- [homes-1](bug-homes-1-an-original-whose-path-must-be-escaped.md) `cairn adopt` left open an original whose path must be escaped
- [homes-2](bug-homes-2-one-404-in-the-stores-own-form.md) One passing 404 in the store's own form ended a node or a backup
- [homes-3](bug-homes-3-an-import-waited-for-room-for-ever.md) `cairn import --follow` waited for ever for room
- [unrestored-1](bug-unrestored-1-a-stop-before-the-first-restore.md) A node that was stopped as it started exited with 0, and had the only copy
- [audit-2](bug-audit-2-an-idle-cluster-forgets-an-id.md) An idle cluster forgets a request id
- [audit-3](bug-audit-3-voters-without-their-volumes.md) Voters whose volumes had been moved answered reads with the past
- [audit-4](bug-audit-4-an-heir-gave-up-its-reads.md) An heir gave up its reads after the outage lease
- [audit-5](bug-audit-5-a-write-that-committed-after-its-time.md) `--time` takes a write that committed only after that time
- [homes-4](bug-homes-4-a-copy-gives-an-orphan-a-new-time.md) In a copy of the bucket, a branch could pass for an orphan
- [reuse-1](bug-reuse-1-a-reused-id-reads-a-compacted-value.md) A request id that was used again could read a compacted value
- [ci](bug-ci-etcd-replayed-without-fragments.md) etcd replayed a large revision without fragments
- [errands-9](bug-errands-9-verify-passed-a-lost-identity.md) `cairn verify` passed a damaged ledger and a lost identity
- [A story's successor restored two chunks at a time](bug-sim-a-restore-of-two-chunks-at-a-time.md) 
- [stops-1](bug-stops-1-a-large-nodes-stop-failed.md) A large node's stop exited with 1, though all was sound
- [stops-3](bug-stops-3-a-live-import-fell-behind.md) A live import fell ever further behind while users changed
- [tails-1](bug-tails-1-winners-depose-each-other.md) Winners deposed each other while they read the unnamed chunks
- [touch-1](bug-touch-1-a-moved-directory-still-vouched.md) A voter whose data directory had been moved still vouched for reads
- [touch-2](bug-touch-2-failed-disks-kept-the-line-open.md) With the line of succession open, failed disks stopped reads though the bucket was well
- [touch-3](bug-touch-3-disks-that-stop-reads-in-an-outage.md) In an outage, slow or failed disks stop reads and renewals
- [mended-1](bug-mended-1-a-winner-whose-reads-hang.md) A winner whose reads of chunks hung kept the lease
- [touch-5](bug-touch-5-a-full-disk-still-vouched.md) A voter whose full volume had been taken away could still vouch for reads
- [roll-1](bug-roll-1-recover-asked-to-give-up-sound-nodes.md) `cairn recover` asked to give up nodes that had just saved their logs
- [stamps-1](bug-stamps-1-a-clock-that-was-behind-was-believed.md) `--time` believes a clock that was behind
- [visits-1](bug-visits-1-an-observer-skipped-to-the-present.md) An observer skipped winners that no compaction had taken
- [ci](bug-ci-a-poll-killed-verify.md) A poll killed `cairn verify` before it could end
- [stops-2](bug-stops-2-a-silent-bucket-held-up-a-stop.md) A bucket that fell silent held up a node's exit for two minutes
- [untested-1](bug-untested-1-a-waiter-was-not-told-why.md) Through a proxy, a waiter that lost its right was told `request timed out`
- [untested-2](bug-untested-2-a-hung-disk-holds-up-the-exit.md) A node whose disk hangs leaves the cluster, but does not exit (open)
- [untested-3](bug-untested-3-a-read-of-a-certificate-that-never-ends.md) A read of a certificate that never ends blocks all later reloads (open)
- [untested-4](bug-untested-4-a-full-store-refuses-a-smaller-value.md) A store that is full by memory can refuse a smaller value (open)
- [owndisk-1](bug-owndisk-1-too-little-room-to-free-history.md) A single node with under 96 MiB free never frees its last history (open)
- [rejoin-1](bug-rejoin-1-a-halted-node-that-lagged-panicked.md) A halted node whose log lagged its head panicked
- [tallow-1](bug-tallow-1-a-bucket-that-refuses-gets.md) A leader steps down while the bucket refuses gets, and nobody serves
- [tallow-2](bug-tallow-2-refused-connections-in-an-outage.md) In an outage, refused connections depose a live leader
- [tallow-3](bug-tallow-3-a-pause-while-listings-are-refused.md) While listings are refused, a short pause of the leader stops the cluster
- [rounds-1](bug-rounds-1-an-old-recover-and-a-new-saved-log.md) 13136ef0's `cairn recover` cannot read a log that a newer node saved
- [rounds-2](bug-rounds-2-a-backup-reports-on-top-of-damage.md) `cairn backup` reports revisions that rest on a damaged object of its own
- [rounds-3](bug-rounds-3-a-restore-vouches-for-an-old-backup.md) a restore from a backup of 13136ef0 claims to have all that was reported
- [seeds-1, seeds-2](bug-seeds-1-two-seeds-that-fail.md) Two seeds of the simulation fail
- [tallow-4](bug-tallow-4-a-repeat-just-after-a-compaction.md) A repeat just after a compaction is told only its revision
- [visits-2](bug-visits-2-a-delayed-campaign-with-an-id.md) A delayed `Campaign` with an id undoes a later one's `Proclaim` or `Resign`
- [P2](bug-P2-ready-after-an-outage-that-only-followers-met.md) A leader was ready after an outage that only its followers had met
- [seeds-3](bug-seeds-3-spilled-uploads-pile-up.md) Uploads of the backlog piled up in memory
- [seeds-4, seeds-5](bug-seeds-4-two-stalls-in-60000-seeds.md) Two stalls in 60,200 fresh seeds (open)
- [queue-1](bug-queue-1-a-backlog-of-one-write.md) No write is confirmed for 5 s while the backlog holds only one (open)
- [seeds-7](bug-seeds-7-a-pending-renewal-promised-too-much.md) A pending renewal promised time that the clock then skipped

## Since v0.5.0

- [K157](bug-K157-slow-puts-fill-the-backlog.md) Slow puts fill the backlog at ten times the load
- [a](bug-a-crash-of-all-nodes-was-not-at-once.md) A test's crash of all nodes was not at once
- [a](bug-a-test-killed-the-new-leader.md) A test killed the leader, and took it for a follower
- [busy-B1](bug-busy-B1-one-broken-connection-lost-held-leases.md) One broken connection lost leases that were being renewed
- [busy-B2](bug-busy-B2-a-failed-write-went-unnoticed.md) A failed write of a checkpoint went unnoticed
- [catchup-C1](bug-catchup-C1-a-paused-voter-never-catches-up.md) A voter that was paused for 3 s never catches up
- [catchup-C2](bug-catchup-C2-a-laggard-leaves-its-link-idle.md) A follower that is behind leaves its link idle
- [catchup-C3](bug-catchup-C3-a-handover-to-a-laggard.md) A starved leader hands over to a voter that is behind
- [catchup-C4](bug-catchup-C4-a-laggard-applies-writes-it-cannot-answer.md) A node that is far behind applies its clients' writes, and answers none
- [ci](bug-ci-a-storm-read-its-history-twice.md) A storm read its history twice
- [clients-E1](bug-clients-E1-gzip-removed-the-guard-against-etcd.md) With gzip, an etcd behind the balancer confirmed the writes of package `client`
- [clients-E2](bug-clients-E2-the-package-refused-writes-without-voters.md) Package `client` refused writes that a cluster without voters could take
- [clients-E3](bug-clients-E3-large-lists-took-a-proxy-past-its-memory.md) Large lists took a proxy past its memory
- [clients-E4](bug-clients-E4-stock-locks-failed-in-a-full-store.md) The locks of the Python and npm clients failed in a full store
- [clients-E5](bug-clients-E5-a-late-campaign-through-a-proxy.md) Through a proxy, a `Campaign` that was given up undid a `Proclaim` or a `Resign`
- [copies-M1](bug-copies-M1-a-light-node-dropped-the-last-values.md) A full node's disk that was started with --light lost the last copy of a value
- [copies-M2](bug-copies-M2-a-light-node-dropped-the-last-checkpoint.md) A full node's disk that was started with --light lost the only checkpoint
- [copies-M3](bug-copies-M3-thinning-dropped-the-way-around-damage.md) The leader thinned out the only way to older history
- [copies-M4](bug-copies-M4-a-late-put-damaged-a-named-chunk.md) A late put damaged a chunk that the head named
- [doors-1](bug-doors-1-a-balancers-answer-passed-for-a-refusal.md) Behind nginx, an applied put was reported as refused
- [doors-2](bug-doors-2-one-answer-from-an-etcd-ended-a-client.md) One answer from an etcd behind the balancer ended a client for good
- [doors-3](bug-doors-3-proclaim-ignored-the-lease.md) `Proclaim` ignored the lease that it named
- [doors-4](bug-doors-4-a-closed-node-stayed-locked.md) An embedded node that was closed stayed locked
- [doors-5](bug-doors-5-a-proxy-behind-nginx-stopped-at-128-streams.md) A proxy behind nginx stopped at 128 watchers
- [doors-6](bug-doors-6-two-holders-behind-a-balancer-that-retries.md) Behind a balancer that retries, two callers held one lock
- [doors-7](bug-doors-7-a-long-name-did-not-fit-twice.md) Package `client` could not write as a user with a very long name
- [drills-1](bug-drills-1-a-wrong-clock-lifted-a-limit.md) A wrong clock lifted a `--for` limit for good
- [drills-2](bug-drills-2-a-wrong-clock-hides-the-backups-lag.md) A wrong clock hid the backup's lag
- [drills-3](bug-drills-3-a-halted-light-node-named-no-better-one.md) A halted light node could not save the keys, and named no better node
- [drills-4](bug-drills-4-a-full-backup-never-expires.md) A full backup never freed what had expired
- [drills-5](bug-drills-5-a-recovery-converted-the-bucket-unasked.md) A recovery converted the bucket under nodes of the old release
- [drills-6](bug-drills-6-a-wrong-clock-hides-a-change-from-log.md) A wrong clock hid a change from `log --since`
- [drills-7](bug-drills-7-recover-forgets-a-voter.md) With the head lost, `cairn recover` forgot a voter whose record was damaged or deleted
- [drills-8](bug-drills-8-a-recovery-loses-the-switch.md) A recovery that lost a live import's switch left a cluster that refused everything
- [drills-9](bug-drills-9-recover-believes-stale-records.md) `cairn recover` believed records that had been put back
- [Two leads from the drills](bug-drills-leads-root-and-a-halted-import.md) Root's objects, and a halted node during an import
- [five](bug-five-stories-fail-on-other-seeds.md) Five stories failed on seeds that CI does not tell them with
- [guards-T1](bug-guards-T1-another-client-uses-up-a-reserved-prefix.md) Another client used up a reserved prefix's room
- [guards-T2](bug-guards-T2-a-full-store-grows-through-its-reserve.md) A full store grew without bound through its reserve
- [guards-T3](bug-guards-T3-deep-requests-took-a-proxy-past-its-memory.md) Callers without credentials took a proxy to five times its promised memory
- [guards-T4](bug-guards-T4-a-bad-request-of-top-was-quoted-whole.md) Bad requests to `Top` took a node past its memory
- [guards-T5](bug-guards-T5-a-watch-escaped-its-users-limit.md) A watch escaped its user's limit, and `cairn top` did not name the user
- [guards-T6](bug-guards-T6-reads-passed-a-rate-together.md) Reads in transactions all passed a rate together
- [guards-T7](bug-guards-T7-keys-on-the-http-port.md) The HTTP port showed keys to users whom a Unix socket kept out
- [guards-T8](bug-guards-T8-small-lists-were-refused.md) Lists were refused for a limit that they hardly used
- [Issue 84](bug-known-84-waiters-kept-an-unlock-out.md) The waiters for a lock kept its holder's Unlock out
- [known-K102](bug-known-K102-a-forgotten-chunk-behind-another.md) A leader that was put back misses a forgotten chunk behind one that it remembered
- [K119](bug-known-K119-a-time-under-a-slightly-wrong-clock.md) `--time` under a clock that is slightly wrong
- [K120](bug-known-K120-a-copy-without-a-ticket.md) A write of a v0.4.0 client was applied after its compare had failed
- [K121](bug-known-K121-a-repeated-grant-after-a-snapshot.md) A repeated grant is told that it has a lease which another request made (open)
- [K122](bug-known-K122-revisions-after-a-lost-ledger.md) Revisions after a lost ledger
- [known-K123](bug-known-K123-two-false-lines-of-the-status.md) The status showed compacted history as there, and a held lease as lapsed
- [known-K17](bug-known-K17-a-clone-at-a-new-endpoint.md) Nodes that had crashed served a clone at a new endpoint
- [K19](bug-known-K19-two-restores-of-one-backup.md) Two restores of one backup could get the same revisions
- [K20](bug-known-K20-etcd-after-a-live-import.md) Etcd after a live import
- [K43](bug-known-K43-a-recovery-asked-for-a-retired-key.md) With no saved log, `cairn recover` asked for a retired key
- [K51](bug-known-K51-package-client-passed-on-a-late-ttl.md) Package `client` passed on a TTL that was no longer true (open)
- [last](bug-last-bucket-kept-a-password.md) The file last-bucket kept an endpoint's password
- [latches-1](bug-latches-1-a-waiter-that-failed-over-kept-the-lock.md) A waiter that had failed over, and gave up in a stall, kept the lock
- [latches-2](bug-latches-2-package-client-gave-up-live-leases.md) Package `client` gave up live leases on a slow link
- [leads-L1](bug-leads-L1-a-wrong-clock-expires-a-young-backup.md) A wrong clock expired a young backup
- [leads-L2](bug-leads-L2-undo-by-puts-back-a-bad-value-from-before-the-history.md) `undo --by` put back a bad value from before the history
- [leads-L3](bug-leads-L3-undo-by-puts-back-a-bad-value-after-ignore-value.md) `undo --by` put back a bad value that another user had carried along
- [leads-L4](bug-leads-L4-undo-by-fails-at-an-older-lost-chunk.md) One lost chunk stopped `undo --by` and `cairn log`
- [leads-L5](bug-leads-L5-a-backup-during-a-live-import-cannot-be-restored.md) A backup during a live import reported what no restore takes
- [ledger-1](bug-ledger-1-a-paused-process-keeps-a-directorys-lock.md) A paused process kept the lock of a `file://` bucket
- [ledger-2](bug-ledger-2-a-long-flush-interval-slowed-a-repair.md) A long flush interval slowed a repair to a step a minute
- [ledger-3](bug-ledger-3-a-handover-to-a-node-without-the-bucket.md) A leader that stops hands over to a follower that cannot reach the bucket (open)
- [one](bug-one-failed-read-kept-a-log-from-recovery.md) One failed read kept a set-aside log from a recovery
- [operator-G1](bug-operator-G1-expiry-deletes-the-way-around-damage.md) The backup deleted the only way around a damaged snapshot
- [operator-G2](bug-operator-G2-a-lost-chunk-goes-unreported.md) A backup that had lost a chunk said nothing
- [operator-G3](bug-operator-G3-an-import-puts-every-write-down-to-root.md) A live import put every write down to root
- [operator-G4](bug-operator-G4-undo-by-fails-after-a-live-import.md) `undo --by` failed after a live import
- [operator-G5](bug-operator-G5-a-sound-backup-needs-a-key-that-it-lacks.md) A sound backup needed a key that its run lacked
- [operator-G6](bug-operator-G6-verify-passes-a-damaged-spare-head.md) `verify` passed a damaged `head.spare`
- [operator-G7](bug-operator-G7-undo-by-deletes-a-key-after-a-lease-expired.md) `undo --by` deleted a key after a lease had expired
- [operator-G8](bug-operator-G8-an-interrupted-restore-leaves-a-copy-for-good.md) An interrupted restore left a copy of the data for good
- [platform-P1](bug-platform-P1-the-way-back-lost-confirmed-writes.md) The upgrade's way back lost confirmed writes after a crash
- [platform-P2](bug-platform-P2-light-nodes-drop-out-of-a-long-outage.md) Light nodes stop serving early in an outage of the bucket
- [platform-P3](bug-platform-P3-writes-stop-in-0-s.md) An alert said that writes stop in 0 s, when they could go on for hours
- [platform-P4](bug-platform-P4-undo-by-reports-nothing-for-writes-with-no-author.md) `undo --by` found nothing where it could not know
- [platform-P5](bug-platform-P5-a-short-limit-erased-a-longer-one.md) A short `--for` limit erased a longer one
- [platform-P6](bug-platform-P6-one-writer-starved-the-readers.md) One writer escaped `--read-bytes`, and starved every reader of the prefix
- [platform-P7](bug-platform-P7-elections-escaped-the-limit-on-reads.md) An election's `Leader` and `Observe` escaped `--read-bytes`
- [record-A1](bug-record-A1-a-write-with-an-id-did-not-wait.md) Through a proxy, a write with a request id did not wait for its rate
- [record-A2, also watches-W4](bug-record-A2-a-list-lost-its-view-when-another-ended.md) A paused list lost its view when another list of its revision ended
- [record-A3](bug-record-A3-a-write-waited-one-second.md) With package `client`, a write waited one second for its rate instead of five
- [record-A4](bug-record-A4-light-nodes-outvoted-a-quorum.md) Light nodes made a working quorum give way to one voter
- [replication-R2](bug-replication-R2-an-outage-ended-an-upgrade-early.md) An outage of the bucket ended an upgrade early
- [replication-R3](bug-replication-R3-unset-in-an-outage-shut-succession.md) Unsetting the outage lease in an outage shut the line of succession
- [replication-R4](bug-replication-R4-succession-wears-out.md) After some 55 short failovers, succession is off for good (open)
- [replication-R5](bug-replication-R5-set-replicas-counted-nodes-that-cannot-vote.md) `cairn set replicas` counted nodes that cannot vote
- [replication-R6](bug-replication-R6-a-stuck-restore-keeps-a-seat.md) A voter that cannot finish its restore keeps a light node from its seat (open)
- [reports-U1](bug-reports-U1-a-restore-gave-up-its-own-slow-puts.md) A restore gave up its own slow puts
- [reports-U2](bug-reports-U2-undo-does-nothing-for-a-misspelt-name.md) `undo` did nothing for a misspelt prefix or user
- [reports-U3](bug-reports-U3-a-quota-that-was-not-in-force.md) A follower showed a quota and an alarm that were not in force
- [reports-U4](bug-reports-U4-numbers-that-were-misread.md) Numbers that were misread
- [reports-U5](bug-reports-U5-a-file-system-with-no-size.md) A file system that reports no size counted as full
- [reports-U6](bug-reports-U6-top-hid-a-reader-in-gzip.md) `cairn top` hid a reader that used gzip
- [reports-U7](bug-reports-U7-etcdctls-password-was-ignored.md) `ETCDCTL_PASSWORD` was ignored
- [reports-U8](bug-reports-U8-the-check-passed-a-rule-that-deletes-the-cluster.md) `cairn check` passed a rule that deletes the cluster
- [seams-1](bug-seams-1-a-restart-after-the-leaders-death-in-an-outage.md) A restart after the leader's death in an outage kept the cluster down
- [seams-2](bug-seams-2-a-full-store-refused-writes-that-shrink-it.md) A full store refused writes that made it smaller
- [seams-3](bug-seams-3-a-copy-on-a-full-disk-dismissed-a-live-voter.md) A process on a copy of a voter's disk dismissed that voter, which gave stale reads
- [seams-4](bug-seams-4-the-bidder-restarts.md) The bidder's restart during a takeover stops the cluster (open)
- [seams-5](bug-seams-5-an-upgraded-light-node-downloaded-the-store.md) An upgraded light node downloaded the whole store
- [shelves-1, shelves-2, shelves-3](bug-shelves-1-a-gap-was-named-without-proof.md) A gap was named without proof
- [shelves-4](bug-shelves-4-the-following-run-left-before-etcd.md) The following run left with 0 while etcd still ran
- [storage-S1](bug-storage-S1-lost-chunks-held-up-the-repair.md) Lost chunks held up their own repair
- [storage-S2](bug-storage-S2-a-lost-snapshot-was-not-replaced.md) A quiet cluster did not replace a lost snapshot
- [storage-S3](bug-storage-S3-old-damage-refused-later-revisions.md) After an early chunk was lost, a restarted node refused every older revision
- [storage-S4](bug-storage-S4-a-restore-failed-for-a-chunk-it-did-not-need.md) A restore failed for an old chunk that it did not need
- [stories-1](bug-stories-1-turns-that-were-taken-for-nothing.md) The same writes lost their turns again and again
- [stories-2](bug-stories-2-a-caretaker-dismissed-at-once.md) A caretaker was dismissed in its first round trip
- [stories-3](bug-stories-3-a-sample-of-a-handful.md) A light node judged its needs by a handful of entries
- [stories-4](bug-stories-4-petitions-that-come-and-go.md) A leader neither changed its voters nor gave way, while petitions came and went
- [stress-X1](bug-stress-X1-one-json-watcher-took-a-node-past-its-memory.md) One JSON watcher took a node past its memory
- [stress-X2](bug-stress-X2-callers-that-gave-up-kept-a-lock.md) Callers that gave up stayed in the queue, and then held the lock
- [stress-X3](bug-stress-X3-no-lease-until-a-key-is-written.md) After a million grants and revocations, nobody gets a lease until a key is written
- [stress-X4](bug-stress-X4-large-requests-took-a-node-past-its-memory.md) Requests that a flag allowed took a node past its memory, and moved the lead (open in part)
- [stress-X5](bug-stress-X5-waiters-took-a-node-past-its-memory.md) Waiters for locks, within `--max-streams`, took a node past its memory
- [unshown-N1](bug-unshown-N1-one-damaged-write-cost-an-outage.md) One damaged write cost the rest of an outage
- [unshown-N10](bug-unshown-N10-the-upgrade-cut-off-old-proxies.md) The upgrade's steps cut off every proxy of v0.2.0
- [unshown-N11](bug-unshown-N11-an-older-head-that-is-put-again.md) A leader that was away went on from an older head that had been put again
- [unshown-N12](bug-unshown-N12-running-nodes-deleted-their-backlog-for-a-clone.md) Running nodes deleted their backlog for a clone
- [unshown-N13](bug-unshown-N13-restarted-nodes-dropped-their-log-for-a-clone.md) Restarted nodes dropped their log for a clone
- [unshown-N2](bug-unshown-N2-ready-nodes-had-no-checkpoint.md) All nodes were ready, and none had a checkpoint
- [unshown-N3](bug-unshown-N3-a-rotten-checkpoint.md) Only a start noticed that a checkpoint had rotted
- [unshown-N4](bug-unshown-N4-a-replaced-machine-took-the-last-copy.md) A machine that was switched off took the last copy of a value
- [unshown-N5](bug-unshown-N5-refused-connections-in-an-outage.md) In an outage, a second of refused connections stopped writes
- [unshown-N6, also K140](bug-unshown-N6-hot-keys-do-not-drain.md) After a pause, compare-and-sets on hot keys keep throughput low
- [unshown-N7](bug-unshown-N7-a-quiet-cluster-kept-a-deleted-value.md) A quiet cluster kept a deleted value
- [unshown-N8 (K141)](bug-unshown-N8-a-starved-node-never-leads.md) A starved node never led, once its bid had failed
- [unshown-N9 (K142)](bug-unshown-N9-a-restart-during-a-takeover.md) A voter's restart during a takeover stopped the cluster
- [watches-W1](bug-watches-W1-a-light-node-could-not-replay-an-outage.md) A light node could not replay an outage with `prev_kv`
- [watches-W2](bug-watches-W2-guarded-writes-waited-with-the-losers.md) Writes whose compare held waited in the losers' line
- [watches-W3](bug-watches-W3-compares-of-values-hold-up-writes.md) A compare of a large range's values holds up other writes
- [watches-W4](bug-watches-W4-a-list-lost-its-view.md) A paused list lost its view
- [watches-W5](bug-watches-W5-a-watch-is-told-a-future-revision.md) A watch from the future is told a revision that does not exist
- [D12](bug-weakened-D12-a-liveness-probe-moved-a-proxy.md) A liveness probe moved a proxy to another cluster
- [weakened-D7](bug-weakened-D7-a-kill-during-the-last-check.md) The recipes killed a node during its last check of the bucket
- [withdrawal-1](bug-withdrawal-1-a-place-outlives-its-node.md) A place stays if its node stops before writes resume
- [withdrawal-2](bug-withdrawal-2-a-late-withdrawal-frees-a-mutex.md) A late withdrawal frees a Mutex that the same lease has taken since
- [withdrawal-3](bug-withdrawal-3-a-withdrawal-gave-up-for-want-of-room.md) A withdrawal gave up when the leader had no room for its fence
- [withdrawal-4](bug-withdrawal-4-a-late-campaign-moved-a-key-back.md) withdrawal-4: a late Campaign moved a key back from the lease that was proclaimed
- [seeds-8](bug-seeds-8-a-copy-that-did-not-gain.md) seeds-8: a node copied the backlog no faster than it was written
- [seeds-9](bug-seeds-9-a-gap-as-an-outage-begins.md) seeds-9: a learner lacks an entry that only the bucket has, as an outage begins (open)
- [replication-R1](bug-replication-R1-reads-hang-behind-a-relay.md) replication-R1: reads hung behind a relay, while the node said that it served
- [K157](bug-K157b-slow-puts-and-a-full-disk.md) K157b: slow puts still filled the backlog on a disk with no room to spill
- [vouch-1](bug-vouch-1-no-peer-vouches-for-a-large-store.md) vouch-1: with tens of gigabytes no peer vouched, so each stop read the whole bucket
- [A1](bug-A1-a-slow-bucket-fails.md) A1: writes stopped when a slow bucket failed altogether
- [hot](bug-hot-keys-one-turn-starved-other-nodes.md) With one turn for each key, other nodes' callers starved
- [bulk-1](bug-bulk-1-several-laggards-share-one-feeder.md) bulk-1: after a bulk load, several full nodes stayed behind for minutes
- [vouch-2](bug-vouch-2-a-missed-question-costs-the-whole-bucket.md) vouch-2: if no peer answered the first question, a stop read the whole bucket
