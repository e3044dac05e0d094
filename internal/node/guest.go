package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/loan"
	"github.com/cairn-kv/cairn/internal/replication/transport"
)

// While a node with a pass waits for the bucket at its start, it also asks the others for a loan. If that comes first
// it starts as a guest, and makes its checks of the bucket once that answers. See docs/design/protocol.md.

const (
	// borrowInterval is the bucket's head start, and the pause between rounds of the peers.
	borrowInterval = 500 * time.Millisecond
	// loanIdleTime is how long a lender keeps a state for a borrower that has stopped asking.
	loanIdleTime = 10 * time.Second
)

var (
	errGuestRefused = fmt.Errorf("%w, or by a bucket that fails the checks of a start", errSuperseded)
	errNoRoom       = errors.New("this disk has no room for the backlog")
	errUnknownKey   = errors.New("it has restarted since this node last heard it")
)

// A loanNote is a loan's Note.
type loanNote struct {
	Identity uint64
	Peers    []transport.Acquaintance
}

// A visit is a starting process's dealings with the peers in its pass. A nil one has none.
type visit struct {
	*deps
	pass    *pass
	peers   transport.Config
	welcome bool // the first of the pass's peers has let this process in
	warning rate.Sometimes
}

func (p *deps) newVisit(peers transport.Config) (_ *visit, err error) {
	v := &visit{deps: p, pass: p.readPass(), peers: peers, warning: rate.Sometimes{Interval: 10 * time.Second}}
	if v.pass == nil {
		return nil, nil
	}
	v.peers.Cluster, v.peers.HonoursPasses = v.pass.Cluster, func() bool { return true }
	v.peers.Lookup = func(context.Context, string) (head.Node, error) { return head.Node{}, errUnknownKey }
	v.peers.Credentials, err = transport.NewEndorsedCredentials(p.PeerTLS, v.pass.Key, p.logger)
	return v, err
}

// race runs withBucket, and meanwhile tries withPeer on one peer after another. The first to finish ends the other.
func (v *visit) race(ctx context.Context, withBucket func(context.Context), withPeer func(context.Context, loan.Ask) error) {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	if v != nil {
		asking.Go(func() {
			defer cancel()
			for done := v.welcome && v.tryPeers(ctx, withPeer); !done && wait.Sleep(ctx, borrowInterval) == nil; {
				done = v.tryPeers(ctx, withPeer)
			}
		})
	}
	withBucket(ctx)
}

func (v *visit) tryPeers(ctx context.Context, try func(context.Context, loan.Ask) error) bool {
	var reasons []any
	for i, peer := range v.pass.Peers {
		err := try(ctx, func(ctx context.Context, question []byte) ([]byte, error) {
			return transport.CallOnce(ctx, v.peers, peer, append([]byte{askLoan}, question...))
		})
		if err == nil {
			v.pass.Peers[0], v.pass.Peers[i], v.welcome = peer, v.pass.Peers[0], true
			return true
		}
		reasons = append(reasons, peer.Identity.Name, err)
	}
	if ctx.Err() == nil {
		v.warning.Do(func() { v.logger.Info("no other node can stand in for the bucket yet", reasons...) })
	}
	return false
}

// rivalClusterUnlessWelcome is rivalCluster, which is not needed if a peer honours the directory's pass.
func (p *deps) rivalClusterUnlessWelcome(ctx context.Context, v *visit) (rival uint64) {
	v.race(ctx, func(ctx context.Context) { rival = p.rivalCluster(ctx) }, func(ctx context.Context, ask loan.Ask) error {
		_, err := ask(ctx, nil)
		return err
	})
	return rival
}

// findClusterOrLoan is findCluster, unless a loan comes first. It keeps marks[0] equal to the disk's.
func (p *deps) findClusterOrLoan(ctx context.Context, v *visit, marks []head.Mark, mayMake bool) (found head.Version, lent *loan.Loan, err error) {
	b := &loan.Borrower{Name: p.Name, Marks: slices.Clone(marks), Spill: p.spill, Archive: p.archive, CheckRoom: p.checkRoom}
	b.Accept = func(h *head.Head) error {
		if err := p.keys.Follow(h); err != nil {
			return err
		}
		b.Marks[0] = h.Mark()
		return writeMark(p.DataDir, h.Mark())
	}
	var unanswered bool
	v.race(ctx, func(ctx context.Context) {
		found, err = p.findCluster(ctx, marks, mayMake)
		unanswered = ctx.Err() != nil
	}, func(ctx context.Context, ask loan.Ask) (err error) {
		lent, err = b.Borrow(ctx, ask)
		return err
	})
	moved := marks[0] != b.Marks[0]
	switch marks[0] = b.Marks[0]; {
	case unanswered && lent != nil:
		return lent.Head, lent, v.takeNote(lent.Note)
	case moved && err == nil: // the spill may now go on from a later head than was found
		found, err = p.findCluster(ctx, marks, mayMake)
	}
	return found, nil, err
}

func (v *visit) takeNote(data []byte) error {
	var note loanNote
	err := json.Unmarshal(data, &note)
	v.admin.Await("")
	v.identity, v.passKey = note.Identity, v.pass.Key
	v.peers.Known = slices.DeleteFunc(append(note.Peers, v.pass.Peers[0]), func(a transport.Acquaintance) bool { return a.Identity.Name == v.Name })
	return err
}

func (p *deps) checkRoom() error {
	spare, err := p.diskSpareBytes()
	if err == nil && spare <= diskReserveBytes {
		return errNoRoom
	}
	return err
}

// startAsGuest must be called before run.
func (m *member) startAsGuest(lent *loan.Loan) {
	m.logger.Warn("the bucket does not answer, so another node has lent this one its state; it has no vote until the bucket is back", "revision", lent.State.Revision())
	m.lent = lent
	m.history.AvoidBucket(true)
	m.inbox = append(m.inbox, func() {
		for _, a := range m.peers.Known {
			if _, met := m.roster.others[a.Identity.Name]; !met {
				m.roster.others[a.Identity.Name] = a.Identity
			}
			m.transport.Meet(a.Identity.Name, a.Identity.Address)
		}
		m.requests = append(m.requests, m.awaitAdmission)
	})
}

// awaitAdmission makes the checks that a guest could not make at its start. If they fail, an ordinary start deals with that.
func (m *member) awaitAdmission(ctx context.Context) {
	var v head.Version
	check := func() (err error) {
		var identity uint64
		v, identity, err = m.checkBucket(ctx, []head.Mark{m.head.Load().Mark()})
		if err == nil && (v.Cluster != m.peers.Cluster || identity != m.identity) {
			return head.Replaced
		}
		return err
	}
	// The probe writes, and may wait for hours. So it comes after a check of its own attempt.
	err := m.persist(ctx, func() error {
		if err := check(); err != nil {
			return err
		}
		return bucket.Probe(ctx, m.bucket)
	})
	switch {
	case ctx.Err() != nil:
	case err != nil:
		m.logger.Warn("the bucket is back, but does not fit what this node was lent; starting over", "error", err)
		m.end(errGuestRefused)
	default:
		m.logger.Info("the bucket is back, and fits what this node was lent")
		m.history.AvoidBucket(false)
		m.do(func() { m.replica.Admit(v) })
	}
}

func (m *member) newLender() *loan.Lender {
	return &loan.Lender{Cluster: m.peers.Cluster, Archive: m.archive, Offer: m.offerLoan, Records: m.recordsToLend, LogLacks: m.logLacks, BacklogBytes: m.Protocol.CopyBytes()}
}

func (m *member) offerLoan(borrower string) (offer *loan.Loan) {
	_ = m.doAndWait(func() error { // a node that has stopped offers nothing
		if v, ok := m.replica.Lends(borrower); ok && !m.catchingUp() {
			note, _ := json.Marshal(loanNote{m.identity, m.acquaintances()}) // which has nothing that could fail
			offer = &loan.Loan{Head: v, State: m.replica.Committed(), Note: note}
		}
		return nil
	})
	return offer
}

func (m *member) recordsToLend(after entry.Position, through entry.Index) (records []entry.Record) {
	if m.doAndWait(func() error { records = m.replica.RecordsToLend(after, through); return nil }) != nil || records == nil {
		return nil
	}
	return m.history.WithPrevious(records, cacheTimeout, new([]byte))
}
