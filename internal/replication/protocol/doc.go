// Package protocol is Cairn's replication, written as a state machine without
// sockets, disks, clocks or goroutines. It decides who leads, which entries are
// committed, and what goes to the bucket. docs/design/protocol.md states the
// rules, and docs/glossary.md defines the terms.
//
// # The design
//
// As in Raft, one leader orders entries and streams them to followers. Unlike
// Raft, there is no election. One object in the bucket, the head, names the
// epoch (Raft's term), the holder of the leader lease, the voters, and the last
// entry that the bucket holds (the flushed tip). The head changes only by
// conditional put, so the bucket decides every race.
//
// The simple way to replace a dead leader is to wait until its lease has run
// out, but that takes 15 seconds. Instead a candidate first has the voters seal
// the old epoch, which is a promise to reject its entries. The old leader can
// then reach no quorum, so the candidate may put the head at once, and a
// failover costs one put.
//
// # Who drives it
//
// A [Machine] runs in steps, on one goroutine at a time. A step is
// [Machine.Advance], then any number of inputs, then [Machine.Settle]. The inputs
// are messages, proposals, reads and the results of I/O. The machine asks its
// [Env] for I/O and applies entries to its [App]. Package replica implements
// the App and runs the steps. Package node supplies the real Env, and test/sim a
// simulated one. The package has no locks. Only the [WriteFence] is meant to be
// read by other goroutines, from a copy that the driver takes after each step.
//
// An input mostly just records a fact, and Settle does whatever the facts then
// allow. So the order of inputs does not matter to it, and a lost message or a
// failed request needs no code of its own: Settle finds the work still undone.
//
// A put "lands" when the bucket applies it. That may be long after the request
// returned an error, and until its sender knows, the put is "in doubt".
//
// # Invariants
//
//  1. An epoch has one holder. It begins with a conditional put of the head
//     that raises the epoch by one (takeover.go).
//  2. Two logs that share an entry.Position are equal up to it, because a position
//     includes a checksum of all earlier entries. A follower drops its entries
//     only from the first that differs from the leader's, and never a committed
//     one (log.go).
//  3. An entry is committed when a quorum of every voter set in force has it on
//     disk, or when the head names it. A leader commits nothing until that is true
//     of its epoch's opening entry, and nothing once its lease and any outage lease
//     have lapsed (lead.go, outagelease.go).
//  4. A process acknowledges nothing in an epoch that it has sealed, or that is
//     lower than one it has seen (follow.go).
//  5. A candidate puts the head only after the old epoch is closed, so that nothing
//     more can commit in it, and after it has fetched a log with everything that
//     did. It keeps the voters as they are (takeover.go).
//  6. A voter is one process, named by its incarnation. A restarted process
//     inherits no vote, so a seal need not be written to disk, even where that
//     process may close an epoch for its predecessor (lead.go, takeover.go).
//  7. A new voter set enters the head only once it, or the bucket, holds every
//     entry from before the change. Until then both sets are in force (voters.go).
//  8. A process makes one put of the head at a time. No error resolves it; only seeing
//     a later head does. The lease runs from when that put was first sent (lease.go).
//  9. A process changes the bucket as the holder only within its WriteFence, which
//     expires before a pause can last long enough to get it replaced (lease.go).
//  10. A leader answers a read only on evidence, gathered after the read began,
//     that it has no successor (readindex.go, standby.go).
//  11. Clients see only entries that a leader has called committed (protocol.go).
//  12. A process that finds the head missing or rolled back halts (halt.go).
//  13. One voter is a quorum only while the leader's lease lasts. Once it has restarted,
//     only its own disk can succeed it, and only when that lease is over (solevoter.go).
//  14. A log is trimmed only of entries that the bucket holds, or that are committed and
//     synced to the spill on the same disk (spill.go).
//
// The code in liveness.go, leaderless.go, bucketcheck.go, contact.go and stepdown.go
// decides only when things happen. A mistake there costs time, but cannot lose a write.
//
// # The path of a write
//
//  1. The driver sees from [Machine.Route] that this node leads and accepts writes,
//     and calls [Machine.Propose]. App.Stage applies the entry out of clients'
//     sight, and the entry joins the log in memory.
//  2. In Settle, writeLog hands the entry to the local disk while leader.replicate
//     sends it to the followers in an [Append].
//  3. A follower's receiveAppend stages the entry, and writeLog syncs it. Then
//     acknowledge sends an [Ack].
//  4. leader.receiveAck records the follower's progress. In Settle, leader.commit
//     finds that a quorum holds the entry and calls App.Publish, which answers the
//     client and feeds the watchers.
//  5. The next Append carries the committed index, and the followers publish too.
//  6. About a second later, leader.flush uploads the entry in a chunk, and then
//     names the chunk in a put of the head. Now the logs may be trimmed. If there
//     is no quorum, this happens at once, and it is what commits the entry.
//
// # The path of a takeover
//
//  1. A voter finds the leader late, and checkBucket tests that the bucket takes
//     puts. A seal cannot be undone, and is useless if no put can follow it.
//  2. lostLeader becomes true, and seekLeader broadcasts a [LeaderStatus]. Once
//     enough voters say the same, the best candidate calls takeOver. The others
//     wait for it (candidateWait).
//  3. The candidate sends a [Seal] to the voters. Each seals the epoch, and says in
//     a [SealReply] where its log ends. When closedBy finds that the replies are
//     enough together with the candidate's own seal, the candidate seals too.
//  4. chooseLog picks the best log among the replies, and the candidate gets the
//     entries that it lacks with [Fetch].
//  5. acquireLease puts the head with the next epoch. If another put came first,
//     the candidate learns of the winner, and follows it.
//  6. The winner installs the fetched entries, and lead appends the opening entry.
//     Committing that entry commits all before it, and the new leader serves.
package protocol
