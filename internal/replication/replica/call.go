package replica

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A Call is a client's request, at the node that received it. It is sent to one
// leader after another until its outcome is known or it is cancelled.
type Call struct {
	// Done is closed once clients can see everything that Verdict speaks of. A renewal's
	// verdict is its whole answer, so that does not wait for this node to catch up.
	// It is nil for a call that has an Owner: TakeFinished returns that one instead.
	Done    chan struct{}
	Owner   any
	Verdict store.Result

	proposal        *store.Proposal // nil for a read
	batchedReads    []*Call         // the clients' reads that this one is sent for
	bytes           int64
	sequence        uint64 // numbers the writes as they were submitted
	serial          uint64 // of the last attempt, or 0
	awaited         bool   // that attempt is among the sent
	unlisted        bool   // it is the first, and its serial is in the id, so byID does not have it
	parked          bool   // and it waits at the leader for a value, so it takes up no link
	sentAt          protocol.MonoTime
	arrivedAt       protocol.MonoTime
	attemptsInDoubt int         // attempts that a leader may have decided, or may yet
	waitsFor        entry.Index // once answered
	ended           bool
}

// NewWrite returns a call that has the leader decide p exactly once, however
// many leaders it takes.
func NewWrite(p store.Proposal) *Call {
	return &Call{Done: make(chan struct{}), proposal: &p, bytes: int64(p.Command.Size())}
}

// NewRead returns a call that is done once what clients see here is at least as
// new as anything that they had seen anywhere before it was submitted.
func NewRead() *Call { return &Call{Done: make(chan struct{})} }

// InitWrite is NewWrite for a call that has an owner. It takes over p.
func (c *Call) InitWrite(p *store.Proposal, owner any) {
	c.Owner, c.proposal, c.bytes = owner, p, int64(p.Command.Size())
}

// InitRead is NewRead for a call that has an owner.
func (c *Call) InitRead(owner any) { c.Owner = owner }

// isLate reports whether the write's caller is about to give up.
func (c *Call) isLate(now protocol.MonoTime) bool { return c.proposal.Claim.IsLate(now - c.arrivedAt) }
