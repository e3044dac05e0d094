// Package protocol is Cairn's replication as a state machine. It has no sockets,
// disks, clocks, goroutines or locks: a driver feeds it inputs, and it asks an Env
// for whatever touches the world. docs/design/protocol.md explains the main rules,
// and the comment at the top of each file has that file's part in full.
//
// Inputs only record facts. Settle then does whatever the facts allow, so no
// step depends on which input came last, and a lost message or a failed request
// needs no path of its own.
//
// # Words
//
// docs/concepts.md explains the head, epochs, voters and leases. The code also uses these:
//
//   - A record is a node's own small object in the bucket. It says where the node listens, and which head it has seen.
//   - To seal an epoch is to promise to accept no more of its entries. An epoch is closed once nothing more can be confirmed in it.
//   - A bid is the conditional put of the head that begins a new epoch. The process whose bid lands is the winner, and then the holder.
//   - A put is in doubt while it may yet land, even if it has returned an error.
//   - A head is put back when someone restores an older copy of it, which the protocol must survive.
//   - A leader announces a head by writing it into its record, and then reading the other records for a later one.
//   - A probe is a number that the leader sends and followers echo. A voter vouches for a read by echoing a probe that was sent after the read began.
//   - A trial is a put that a candidate makes only to learn that the bucket works. A rehearsal is the same for a leader that is about to hand over.
//   - A caretaker is a leader that has stepped down, and answers reads until the winner dismisses it.
//   - The spill is the part of the backlog that has moved from memory to the local disk.
//   - An heir is a voter that takes over without the bucket. A leader that may have one is bound: it does not rely on the bucket's word.
//   - A guest is a process that has started during an outage, with a state that another node lent it.
//
// # Invariants
//
//  1. Only a conditional put of the head decides who leads and who votes (lease.go, voters.go).
//  2. An entry is committed once a quorum of every set of voters in force has synced
//     it, or an announced head names it (lead.go).
//  3. An epoch is closed before anyone bids for the next, and the bidder first takes
//     a log that holds all that was committed in it (closing.go, takeover.go).
//  4. A read is answered only on evidence, from after it began, that the leader had no
//     successor (readindex.go), or none that has served (caretaker.go, dismissal.go).
//  5. Nothing is confirmed on a head's word until its holder's record tells of it, and
//     the others' records do not oppose it. So an epoch's entries have one author, even
//     if someone puts an older head back (announce.go, notice.go, witness.go, halt.go).
//
// With Config.Succession the head also awards epochs ahead, which voters take without a put (award.go, succession.go, heir.go).
//
// When a node takes over or steps down bears on none of these (leaderless.go, trial.go, stepdown.go, timeouts.go).
// regime.go says how the rules differ with no voters, one or several, and epochs.go has what a process has promised.
//
// # A write
//
// The leader appends an entry, and streams it while its own disk syncs (lead.go, disk.go,
// routes.go). Followers acknowledge what they have synced (follow.go). With a quorum the
// leader commits it. About a second later a chunk and a head put it in the bucket (flush.go).
//
// # A takeover
//
// Voters that have lost the leader tell each other, and the one with the best log asks them
// to seal the epoch. The old leader can then commit nothing, so nobody waits for its lease.
// The candidate puts the head, and beside it a record that gives notice. When both have landed
// it puts the record of its win, and beside that lists the others'. Until then the old leader,
// if it lives, answers reads. The winner dismisses it, appends the epoch's first entry, and serves once that is committed.
package protocol
