package etcdapi

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/setting"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// A Backend is the node behind the API.
type Backend interface {
	// Submit has the leader decide p, once, through any failovers. It gives p an
	// id if it needs one. When it returns a verdict, the history has published
	// all that the verdict speaks of. Its errors wrap store.ErrRefused if this
	// call certainly applied nothing, and otherwise store.ErrUnknown.
	Submit(ctx context.Context, p store.Proposal) (store.Result, error)
	// Sync returns once the history's current state is linearizable. A node that can never know returns store.ErrReadOnly.
	Sync(ctx context.Context) error
	// Cluster is called for every response, and must take no lock.
	Cluster() Cluster
	// Leaderless returns a channel that is closed while the node has had no
	// leader for a few seconds. Once it has one again there is a fresh channel.
	Leaderless() <-chan struct{}
	// MoveLeader, on the leader, hands over to another voter.
	MoveLeader(ctx context.Context, member uint64) error
}

// A Batcher is a Backend that can Submit and Sync without a goroutine to wait for each.
type Batcher interface {
	// Start submits calls that have owners. It takes over the slice, and does not wait.
	Start([]*replica.Call)
	// Cancel gives one up. It returns nil if that is done after all, and otherwise one of Submit's errors.
	Cancel(*replica.Call) error
	// OnFinished says, before any Start, whom to give those calls when they are done. That does
	// not wait. idle says that the Backend has nothing else for the goroutine to do.
	OnFinished(func(calls []*replica.Call, idle bool))
}

// A Sharer is a Backend whose leader has other nodes' callers too.
type Sharer interface {
	// CallersAreMixed is fair.Company's IsMixed, of all those. It does not wait.
	CallersAreMixed() bool
}

// A Mirror is a Backend that only follows the bucket, and so cannot Sync.
type Mirror interface {
	// Refresh returns once the history has what the bucket held when it was called, or the head is found lost.
	Refresh(ctx context.Context) error
	// AwaitPresent returns once the history is shown to have every write that was confirmed before the call, and otherwise fails.
	AwaitPresent(ctx context.Context) error
}

// A Peer is a Backend whose process the other nodes know by a key.
type Peer interface {
	// PeerKey returns that key, which never leaves the process's memory.
	PeerKey() ed25519.PrivateKey
	// HasPeerWith reports whether a node that is connected to this one has proved that it has key. It does not wait.
	HasPeerWith(key ed25519.PublicKey) bool
}

// A Halter is a Backend that halts if its bucket loses the head. If the objects are
// lost too, it may then have the only copy of the data, and no leader will come.
type Halter interface {
	// Remnant returns the state at the end of the node's log, and the records that the
	// history has not published. The state is nil unless the node has halted.
	Remnant() (*store.State, []entry.Record)
	// CheckRemnant returns why the remnant at that position may lack confirmed writes,
	// unless an operator has accepted that. One call runs at a time.
	CheckRemnant(ctx context.Context, at entry.Position) error
}

func (s *Server) remnant() (*store.State, []entry.Record) {
	if h, ok := s.backend.(Halter); ok {
		return h.Remnant()
	}
	return nil, nil
}

// A Cluster is the cluster as one node sees it.
type Cluster struct {
	ID      uint64
	Self    uint64
	Leader  uint64 // 0 if none is known
	Epoch   entry.Epoch
	Members []Member
	// Recovered is the epoch of the last recovery, or 0.
	Recovered entry.Epoch
	// Identity tells the cluster from an adopted copy: see extension.View.
	Identity uint64
	// ReadOnly says that this node only follows the bucket.
	ReadOnly bool
	// Quota bounds the live data. Status and Alarm report it, and the leader enforces it.
	Quota store.Quota
	// Settings has those that the head has in force.
	Settings setting.Values
	// Flags has the quota and the replicas that the nodes' flags ask for, as far as this node knows.
	Flags setting.Values
	// MayVote is how many running nodes vote or could, but no more than can.
	MayVote int
	// LeftBehind says that this node has no leader, though the bucket shows that others have.
	LeftBehind bool
	// CatchingUp says that this node may still lack what was confirmed before it started. It answers nothing meanwhile.
	CatchingUp bool
	// Ready says that this node has a leader, has caught up, and is not stopping.
	Ready bool
	// LacksVoter says that Members leaves out a voter, whose addresses this node has yet to learn.
	LacksVoter bool
	// Voterless says that the head names no voters, so that writes commit through the bucket.
	Voterless bool
	// CommitTook is how long the last entry that this node saw committed had waited for that.
	CommitTook time.Duration
	// Changed is closed once there is a Cluster that Differs. It is nil if there never will be.
	Changed chan struct{}
}

// A Member is one node of a Cluster.
type Member struct {
	ID        uint64
	Name      string
	PeerURL   string
	ClientURL string
	Learner   bool
	Silent    bool // this node has stopped hearing from it
}

// Differs reports whether the clients that follow c must be told of next.
func (c Cluster) Differs(next Cluster) bool {
	same := func(a, b Member) bool {
		return a.ID == b.ID && a.ClientURL == b.ClientURL && a.Silent == b.Silent && a.Learner == b.Learner
	}
	otherHistory := c.ID != next.ID || c.Recovered != next.Recovered || c.Identity != next.Identity
	otherLeader := c.Leader != next.Leader || c.Epoch != next.Epoch
	otherMembers := c.Voterless != next.Voterless || !slices.EqualFunc(c.Members, next.Members, same)
	return otherHistory || otherLeader || otherMembers || c.Ready != next.Ready
}

// MemberID returns the id, never 0, that clients know the named node by.
func MemberID(name string) uint64 { return max(xxhash.Sum64String(name), 1) }

func (c Cluster) member(id uint64) (Member, bool) {
	for _, m := range c.Members {
		if m.ID == id {
			return m, true
		}
	}
	return Member{}, false
}
