package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
)

// An endpoint may begin to lead to a copy of the bucket, which other nodes have taken further. Its head then passes
// every check by numbers, and the replica would give up its log and backlog for it. So a running node
// checks such a head as a starting node does, unless a peer holds it and its tip is on the node's own history.
// It also takes no peer of another identity, or from a store whose head it would refuse.

// An adoption is the head.Loss of a bucket that has another identity than this node.
// That may be the node's own prefix, put back. But it may as well be a copy beside a home that goes on, so the node never joins it unasked.
type adoption struct{}

func (adoption) Unwrap() error { return head.Replaced }
func (adoption) Error() string {
	return "--bucket leads to a copy that `cairn adopt` has made a home, and not to the bucket on which this node started. " +
		"Make it lead there again. If the cluster is meant to go on in the copy, restart this node"
}

// readPeersRecord returns the record by which a peer is let in.
func (m *member) readPeersRecord(ctx context.Context, name string) (head.Node, error) {
	record, err := m.archive.ReadNode(ctx, m.peers.Cluster, name)
	if err != nil {
		return head.Node{}, err
	}
	if m.isOtherIdentity(record.Identity) {
		return head.Node{}, errors.New("its record is of another home of the cluster: one of the two nodes has not restarted since `cairn adopt`")
	}
	if err := m.refuseClonesRecord(ctx, record); err != nil {
		return head.Node{}, fmt.Errorf("its record is not shown to be from this node's own bucket: %v", err) // not wrapped: only the head halts a node
	}
	return record, nil
}

// refuseClonesRecord tells a record that has just been read in a clone, which has this node's identity, by the head beside it.
// A peer whose record shows that the bucket has lost its newest head is let in, since it may hold what was confirmed since.
func (m *member) refuseClonesRecord(ctx context.Context, record head.Node) error {
	known := m.head.Load()
	if record.Seen.SameLeader(known) || known.Voters.Contains(record.Member) {
		return nil
	}
	v, err := m.archive.ReadHead(ctx)
	if err != nil && !head.IsLoss(err) {
		return err
	}
	if err == nil && record.Seen.Check(&v.Head) == nil {
		return m.refuseStranger(ctx, &v.Head)
	}
	// The head does not account for the record. That is also how it looks if the endpoint has led home between the two reads.
	again, err := m.archive.ReadNode(ctx, m.peers.Cluster, record.Name)
	if err == nil && again.Member != record.Member {
		return errors.New("the bucket no longer has the record that it has just given")
	}
	return err
}

func (p *deps) isOtherIdentity(id uint64) bool { return id != 0 && id != p.identity }

// checkIdentity returns an adoption if the bucket has another identity than this node.
func (m *member) checkIdentity(ctx context.Context) error {
	id, err := identity.Stored(ctx, m.archive, m.head.Load().Cluster)
	if m.isOtherIdentity(id) {
		m.otherHome.Store(id)
		return adoption{}
	}
	return err
}

// lookAtHome makes a look that may find signs of a later head. Those of an adopted copy would speak against this
// node's own bucket for good, so a look that finds any counts only if the bucket is shown to have this node's identity.
// It is then made again, since the endpoint may have led to the copy until just before that was shown.
func lookAtHome[T any](ctx context.Context, m *member, look func() (T, error), hasSigns func(T) bool) (none T, _ error) {
	if found, err := look(); !hasSigns(found) {
		return found, err
	}
	if err := m.checkIdentity(ctx); err != nil {
		return none, fmt.Errorf("cannot tell whether the signs of a later head are this cluster's: %v", err) // not wrapped: only the head halts a node
	}
	return look()
}

// traceAtHome is lookAtHome for a look that finds an entry which was made or flushed later.
func (m *member) traceAtHome(ctx context.Context, look func() (entry.Position, error)) (entry.Position, error) {
	return lookAtHome(ctx, m, look, func(found entry.Position) bool { return found.Index != 0 })
}

// traceTailAtHome is lookAtHome for a look that also finds the chunks after a tip.
func (m *member) traceTailAtHome(ctx context.Context, look func() (entry.Position, []bucket.Object, error)) (protocol.Traces, error) {
	return lookAtHome(ctx, m, func() (t protocol.Traces, err error) {
		t.Made, t.Tail, err = look()
		return t, err
	}, func(t protocol.Traces) bool { return t.Made.Index != 0 })
}

// readOwnRecords leaves out the records of an adopted copy's nodes. Those from before a move have another identity too, and stay.
func (m *member) readOwnRecords(ctx context.Context, h *head.Head, except string) ([]head.Node, error) {
	return lookAtHome(ctx, m, func() ([]head.Node, error) {
		records, err := m.archive.ReadNodesBeyond(ctx, h, except)
		return slices.DeleteFunc(records, func(n head.Node) bool { return n.Identity != 0 && n.Identity == m.otherHome.Load() }), err
	}, func(records []head.Node) bool {
		return slices.ContainsFunc(records, func(n head.Node) bool { return m.isOtherIdentity(n.Identity) && n.Seen.Check(h) != nil })
	})
}

// refuseStranger returns a head.Loss if h, which the bucket has just given, does not go on from what this node has committed.
func (m *member) refuseStranger(ctx context.Context, h *head.Head) error {
	known := m.head.Load()
	switch mark := known.Mark(); {
	case mark.SameLeader(h) && h.Tip.Epoch == known.Tip.Epoch:
		return nil
	case mark.Check(h) != nil: // the replica halts
		return nil
	}
	if h.Recovered > known.Recovered { // it then starts over, and would take any identity
		return m.checkIdentity(ctx)
	}
	var proved, refuted bool
	var committed entry.Position
	if err := m.doAndWait(func() error {
		connected := m.roster.up[h.Holder.Name] && m.roster.others[h.Holder.Name].Member == h.Holder
		proved = h.Holder == m.Protocol.Self || connected && m.replica.Continues(h)
		refuted = m.replica.CommittedOtherThan(h.Tip)
		if state := m.replica.Committed(); state != nil {
			committed = state.Position()
		}
		return nil
	}); err != nil || proved {
		return err
	}
	if err := m.checkIdentity(ctx); err != nil {
		return err
	}
	spilled := m.archive.Spilled()
	if spilled.Tip.Index > committed.Index {
		committed = spilled.Tip
	}
	if committed.Index <= known.Tip.Index { // it has no backlog, but a clone may lack what has been flushed since
		if committed = known.Tip; committed.Index == 0 || committed == h.Tip {
			return nil
		}
	}
	kinship, err := m.findIn(ctx, h, committed)
	if h.Tip.Index < committed.Index && err == nil { // then it is the head's tip that must be on this node's history
		refuted = refuted || h.Tip.Epoch > committed.Epoch
		if kinship, err = m.archive.Kinship(ctx, spilled, h.Tip); errors.Is(err, archive.ErrSpillTrimmed) {
			err = nil // the replica has taken a later head
		}
	}
	if refuted || kinship == archive.OffHistory {
		return fmt.Errorf("%w, or --bucket leads to a clone of the store: its history lacks confirmed writes through revision %d", head.RolledBack, committed.Revision)
	}
	if err == nil && kinship == archive.Unproven && known.Tip.Index < spilled.Tip.Index && committed.Index <= h.Tip.Index {
		m.end(errUnproven)
		return errUnproven
	}
	return err
}

// errUnproven has a node start over, and so set aside a backlog that it would otherwise delete as flushed.
var errUnproven = fmt.Errorf("%w, or by a head whose history is not shown to hold this node's backlog", errSuperseded)

// findIn looks for a position in h's history. The endpoint may lead home again meanwhile, where h's objects
// are missing. That is no damage to this node's bucket, and no reason to take h.
func (p *deps) findIn(ctx context.Context, h *head.Head, position entry.Position) (archive.Kinship, error) {
	o := p.archive.Options()
	apart := archive.New(p.archive.Bucket(), archive.Options{Keys: o.Keys, Parallelism: o.Parallelism, TransferBytes: o.TransferBytes})
	kinship, err := apart.Kinship(ctx, h.Manifest, position)
	if err != nil || kinship != archive.Unproven || position.Index > h.Tip.Index {
		return kinship, err
	}
	now, err := apart.ReadHead(ctx)
	if err == nil && h.Mark().Check(&now.Head) != nil {
		err = errors.New("the bucket no longer has the head that it has just given")
	}
	return kinship, err
}
