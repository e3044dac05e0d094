package protocol

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/interest"
)

// A Message is a pointer to one of the types below, or to one of the App's own.
// Neither sender nor receiver modifies it.
type Message any

// An Append is all that a leader ever says. With no entries it is a heartbeat,
// a probe or a notice of commitment.
type Append struct {
	Epoch entry.Epoch
	// Round grows whenever the leader rewinds its stream to this follower, so
	// that complaints about an earlier gap can be told from new ones.
	Round   uint64
	After   entry.Position
	Entries []*entry.Entry
	// Oldest says that the leader has nothing before After in memory: a follower that
	// lacks it must go to the bucket, or copy it from the leader's spill.
	Oldest bool
	// Spilled is the last entry in the leader's spill, or 0.
	Spilled   entry.Index
	Committed entry.Index
	KeepAfter entry.Index // a follower that lags goes on from there, or it is 0
	Probe     uint64
	Head      *head.Version // the leader's newest, if the follower may lack it

	HearsYou  bool // a leader that cannot hear is as good as lost
	Accepting bool // writes are being taken
	Ailing    bool // the leader cannot write to the bucket
	Adrift    bool // the leader reaches neither its voters nor the bucket
	Putting   bool // a put of the head is in doubt, so the follower's copy may be stale
	NamesRest bool // the store takes one write a second to a name
	Standing  MemberState
	Line      Line

	// MayThin says that the follower is light, and may be sent thin entries. Interest
	// is then the id of the filter by which they were chosen, or 0. See thin.go.
	MayThin  bool
	Interest uint64
}

// An Interest tells the node from which a light one gets its entries whose large values it wants.
type Interest struct{ Filter *interest.Filter }

// A Relay asks a follower to pass an Append on, with its entries through a position.
type Relay struct {
	To string
	Append
	Through entry.Position
}

// Relayed is an Append from a leader, passed on by another node.
type Relayed struct {
	Leader head.Member
	Append
}

// A MemberState is a node's place among the voters, as the leader sees it.
type MemberState uint8

const (
	// Joining is a node that is catching up, or is about to be made a voter.
	Joining MemberState = iota
	// Voting is a node that the head names.
	Voting
	// Learner is a node that is caught up and is not needed as a voter.
	Learner
	// Dismissed is a node that asked to leave, and that nothing depends on.
	Dismissed
	// Recruited is a light node that is to turn full.
	Recruited
)

func (s MemberState) String() string {
	return [...]string{"joining", "voting", "spare", "dismissed", "recruited"}[s]
}

// An Ack answers Appends. Only a node that has not sealed Epoch sends one.
type Ack struct {
	Epoch entry.Epoch
	Round uint64
	Probe uint64
	// The follower's log equals the leader's through Matched, and through Synced
	// it is also on disk.
	Matched, Synced entry.Index
	// Gap says that the last Append did not fit. The stream can resume from Last,
	// the end of the follower's log, or else from what it knows to be committed.
	Gap     bool
	Last    entry.Position
	Settled entry.Index

	HeadCounter   uint64
	RecordSerial  uint64 // petitions up to this one are withdrawn
	Restoring     bool   // or a guest: either way it must not vote
	Leaving       bool
	DiskFull      bool   // its disk takes no more of the backlog
	Diskless      bool   // it has no disk lease, so this vouches for no read
	ReachesBucket bool   // it can, though the leader is ailing
	Light         bool   // it keeps no log,
	HasRoom       bool   // but has the disk to be a full node
	SparePercent  uint64 // of the entries' bytes, that a light node does not want

	Settings head.Settings // that it asks for; zero in most
	Zone     string
	At       MonoTime // on its clock, if it may be an heir, or else 0

	StalledFor MonoTime // how long its process has been paused in all, while it followed this leader
}

// An AppendReject answers an Append of an epoch that its sender has sealed or passed.
type AppendReject struct {
	Epoch  entry.Epoch // the highest that the sender has seen
	Sealed bool        // it has sealed that one too
	Line   uint64      // as in a LeaderStatus

	ReachesBucket bool // as in an Ack
}

// A LeaderStatus is what a node that has lost the leader keeps telling the others. One
// that has not lost it answers with its own.
type LeaderStatus struct {
	Epoch  entry.Epoch
	Lost   bool
	LostAt MonoTime // on the sender's clock, for a Seal to repeat
	// HearsYou says that the sender has lately had a status from the receiver.
	HearsYou bool
	// Resigned says that the sender holds the epoch and will not lead it.
	// Successor is whom it would have go first.
	Resigned  bool
	Successor string
	// Stands says that the sender is willing to take over, with the log that ends
	// at Last. One that is Leaving goes after all others.
	Stands  bool
	Leaving bool
	Last    entry.Position
	// Tried says that the sender has just passed its trial of the bucket.
	Tried bool
	// Line is the id of the award under which the sender would seal for an heir, or 0.
	Line   uint64
	Sealed entry.Epoch // the sender refuses this epoch and all below it
}

// A Seal asks a node to refuse Epoch from now on, and to report its log.
type Seal struct {
	Epoch   entry.Epoch
	Attempt uint64
	Tip     entry.Position    // the head's
	Voter   entry.Incarnation // the one that the head names for this node
	LostAt  MonoTime          // from this node's last LeaderStatus
	// Through is the last epoch to refuse. It is later than Epoch only under an award.
	Through entry.Epoch
	// Line is the id of the award if an heir asks, and 0 if a bidder does.
	Line uint64
	// Final says that it is a Dismissal too.
	Final bool
}

// A Dismissal asks a node to vouch for no caretaker of an epoch before the winner's, and to be none.
type Dismissal struct {
	Winner  entry.Epoch
	Over    entry.Epoch // of the head that was bid over
	Attempt uint64
	Voter   entry.Incarnation // the one that the head names for this node
	Early   bool              // the sender may yet lose, and only hears no caretaker
}

// A Custody is all that the caretaker of an epoch says.
type Custody struct {
	Epoch     entry.Epoch
	Probe     uint64
	Committed entry.Position
	Backed    bool           // a quorum answers it, so reads are worth sending
	Entries   []*entry.Entry // committed ones, for a node that lacks them
}

// A Vouch answers a Custody. Only a node that has not been dismissed from Epoch sends one.
type Vouch struct {
	Epoch           entry.Epoch
	Probe           uint64         // or 0, if it has no disk lease
	Last, Committed entry.Position // as far as it knows
	Lacks           bool           // it would take the entries after Committed
}

// A SealReply answers a Seal or a Dismissal.
type SealReply struct {
	Attempt   uint64
	Led       bool // this process led the epoch, no other has served in it, and no earlier one has a caretaker
	Final     bool // it answers a Dismissal too
	Remembers bool // the disk remembers the Seal's Voter
	Trusted   bool // see Config.TrustDisks
	HoldsTip  bool
	Last      entry.Position
}

// A Fetch asks a node that has reported for its entries after a position.
type Fetch struct {
	Attempt uint64
	After   entry.Position
}

// Fetched answers a Fetch with as many entries as fit a message.
type Fetched struct {
	Attempt uint64
	Entries []*entry.Entry
	Spilled bool // there are none, since they have moved to the sender's spill, which is to be copied
}

// Recorded is its sender's record, which has landed in the bucket.
type Recorded struct{ Record head.NodeVersion }

// A Leave is the last message of a node that stops cleanly.
type Leave struct{}
