package protocol

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A Message is a pointer to one of the types below, or to one of the App's own.
// Neither sender nor receiver modifies it.
type Message any

// An Append is the one message by which a leader replicates. With no entries it is a
// heartbeat, a probe, or a notice that the committed index has moved.
type Append struct {
	Epoch entry.Epoch
	// Round grows whenever the leader rewinds its stream to this follower. Acks echo it,
	// so that the leader can ignore reports of a gap that it has already dealt with.
	Round   uint64
	After   entry.Position // the entry that Entries follow
	Entries []*entry.Entry
	// Oldest says that the leader's log starts at After. A follower whose log does not
	// reach After must catch up from the bucket.
	Oldest bool
	// Spilled says, with Oldest, that the entries from the flushed tip to After are in the
	// leader's spill. A follower that holds the tip can Fetch them instead.
	Spilled   bool
	Committed entry.Index
	Probe     uint64        // to be echoed in an Ack; see readindex.go
	Head      *head.Version // the leader's newest, if the follower may lack it

	// HearsYou says that the leader has had a recent Ack from this follower. Appends
	// without it do not keep the follower from losing the leader.
	HearsYou          bool
	Accepting         bool        // the follower may forward writes
	BucketUnreachable bool        // the leader cannot write to the bucket
	Unconfirmed       bool        // the leader reaches neither enough followers nor the bucket
	MemberState       MemberState // the follower's
}

// A Relay asks a voter to forward an Append to the node To. The voter fills in the
// entries after Append.After, through Through, from its own log.
type Relay struct {
	To string
	Append
	Through entry.Position
}

// Relayed is an Append from Leader that a voter has forwarded.
type Relayed struct {
	Leader head.Member
	Append
}

// A MemberState says whether a node votes, as the leader sees it.
type MemberState uint8

const (
	// Joining is a node that is catching up, or is about to be made a voter.
	Joining MemberState = iota
	// Voting is a node that the head names as a voter.
	Voting
	// Learner is a node that is caught up and is not needed as a voter.
	Learner
	// Dismissed is a node that has asked to leave and no longer votes, so it may stop.
	Dismissed
)

func (s MemberState) String() string {
	return [...]string{"joining", "voting", "learner", "dismissed"}[s]
}

// An Ack answers one or more Appends. Only a node that has not sealed Epoch sends one.
type Ack struct {
	Epoch entry.Epoch
	Round uint64 // of the last Append
	Probe uint64 // the highest received
	// The follower's log equals the leader's through Matched, and through Synced
	// it is also on disk.
	Matched, Synced entry.Index
	// Gap says that the follower's log lacks the last Append's After. The leader
	// resumes from Last, the end of the follower's log, if its own log has that
	// position. Otherwise it resumes from the higher of Matched and Committed.
	Gap       bool
	Last      entry.Position
	Committed entry.Index

	HeadCounter uint64 // of the newest head that the follower has
	// RecordSerial withdraws any request to step down in the follower's records
	// up to this serial.
	RecordSerial uint64
	Restoring    bool
	Leaving      bool
	// ReachesBucket says that the follower's puts succeed while the leader's do not.
	ReachesBucket bool
	// SpillFailed says that the follower's disk takes no more of the backlog.
	SpillFailed bool
}

// An AppendReject answers an Append whose epoch the receiver has sealed, or that is
// lower than one it has seen.
type AppendReject struct {
	Epoch  entry.Epoch // the highest that the sender has seen
	Sealed bool        // the sender has sealed Epoch
}

// A LeaderStatus says whether its sender has lost the leader. A node that has lost it
// broadcasts one every Heartbeat. A follower that has not answers with its own.
type LeaderStatus struct {
	Epoch entry.Epoch
	Lost  bool
	// Resigned says that the sender is the epoch's holder and will not lead it.
	// Successor names the node, if any, that it wants to take over.
	Resigned  bool
	Successor string
	// Eligible says that the sender is willing to take over, with the log that ends
	// at Last. A candidate that is Leaving ranks after all others.
	Eligible bool
	Leaving  bool
	Last     entry.Position
	// CheckPassed says that the sender's bucket check has passed. See bucketcheck.go.
	CheckPassed bool
	// Remembers is what the sender would say in a SealReply. It serves only to advise operators.
	Remembers bool
}

// A Seal asks a node to reject Epoch from now on, and to say where its log ends.
type Seal struct {
	Epoch   entry.Epoch
	Attempt uint64            // echoed in the reply
	Tip     entry.Position    // the flushed tip in the candidate's head
	Voter   entry.Incarnation // the receiving node's voter in that head, or 0
}

// A SealReply says that its sender has sealed the epoch.
type SealReply struct {
	Attempt   uint64
	Led       bool           // the sending process led the epoch
	Remembers bool           // its disk remembers the Seal's Voter
	HoldsTip  bool           // its log passes through the Seal's Tip
	Last      entry.Position // where its log ends
}

// A Fetch asks a node for its entries after a position. A candidate sends it to a node that has
// sent a SealReply, and a follower sends it to the leader for entries that are spilled.
type Fetch struct {
	Attempt uint64
	After   entry.Position
}

// Fetched answers a Fetch with as many entries as fit a message.
type Fetched struct {
	Attempt uint64
	Entries []*entry.Entry
	// Committed says that the entries come from the sender's spill, and so were published.
	Committed bool
}

// A Leave is the last message of a node that stops cleanly.
type Leave struct{}
