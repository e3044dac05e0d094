package failover

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// A copy of a bucket can have its original's lineage, and its leader then passes for a successor. But a
// connection leads to one process, which has one bucket, and so has every leader that it names. So a pool takes
// the leader that most endpoints follow for its own, and from there on goes by what its own nodes say:
//
//  1. A link is kin once it has reported a leader that is the pool's. Any that it names later is the pool's too.
//  2. Another link takes no call while a kin works. If it is of the cluster, that kin will soon name its leader.
//  3. When no kin has worked for kinTimeout, the cluster may have gone on without them all, and the others are used.
//  4. But not one that compare has proved to be of a copy, nor one whose leader is no later than the last that served a kin.
//  5. A pool that has no kin left starts again from most endpoints, whatever it has proved. So a mistake need not last.

const (
	// kinTimeout outlasts a takeover, and ends before calls fail for want of a node.
	kinTimeout = takeoverTimeout
	// compareTimeout bounds the wait for a node that may be of a copy.
	compareTimeout = 5 * time.Second
)

var (
	errNotKin = errors.New("it has yet to follow the leader that the other nodes follow")
	errCopy   = errors.New("it and the cluster serve under different leaders at once, so it runs on a copy of the bucket")
)

// A branch is the part of a lineage that a pool serves.
type branch struct {
	leader    uint64    // the last that the kin have named, or 0 if there has been none
	served    uint64    // the last epoch in which one was ready
	servedBy  uint64    // its leader, which a kin that is cut off has not heard of
	doubtedAt time.Time // since when none has worked, or zero
}

func (b *branch) isLost(now time.Time) bool {
	return b.leader == 0 || !b.doubtedAt.IsZero() && !now.Before(b.doubtedAt.Add(kinTimeout))
}

func isKin(n *node) bool { return n.link.kin }

// keepToBranch is given the nodes of the pool's lineage, and gives an error to each that must not
// be sent calls. It returns when it must be called again.
func (p *pool) keepToBranch(nodes []*node, now time.Time) (next time.Time) {
	b := &p.branch
	p.findKin(nodes)
	if view, all := p.mostFollow(nodes); view != nil && !slices.ContainsFunc(nodes, isKin) && (all || b.isLost(now)) {
		*b = branch{leader: view.Holder}
		p.findKin(nodes)
	}
	// A paused node still seems ready, but does not answer.
	works := func(n *node) bool { return n.link.kin && n.link.view.Ready && !n.link.asked }
	// One that has just been cut off seems so on each new link. So others that are in use are left only for a kin that has answered.
	usesOthers := b.isLost(now) && slices.ContainsFunc(nodes, func(n *node) bool {
		return n.link.admitted && !n.link.kin && n.link.view.Holder != 0
	})
	if slices.ContainsFunc(nodes, func(n *node) bool { return works(n) && (n.link.answered || !usesOthers) }) {
		b.doubtedAt = time.Time{}
	}
	for _, n := range nodes {
		l := n.link
		if l.copy = !l.kin && (l.copy || l.view.Holder != 0 && l.view.Holder == n.copyLeader); l.copy {
			n.err, n.copyLeader = errCopy, cmp.Or(l.view.Holder, n.copyLeader)
		}
		if l.kin || l.copy {
			continue
		}
		if !p.mayTry(l, nodes, now) {
			n.err = errNotKin
		}
		if l.view.Holder != 0 && now.Sub(l.comparedAt) >= checkInterval {
			for _, own := range nodes {
				if works(own) {
					own.link.asked, l.comparedAt = true, now
					go p.compare(own.link, l, l.view)
				}
			}
		}
	}
	if b.doubtedAt.IsZero() && !slices.ContainsFunc(nodes, works) {
		b.doubtedAt = now
	}
	switch {
	case p.awaitsMost(nodes, now):
		return p.started.Add(chooseTimeout)
	case b.doubtedAt.IsZero() || b.isLost(now):
		return next
	}
	return b.doubtedAt.Add(kinTimeout)
}

// mayTry reports whether to use a link of which it is not known whether it is kin.
func (p *pool) mayTry(l *link, nodes []*node, now time.Time) bool {
	switch {
	case l.admitted && l.view.Holder == 0:
		return true // it may be only the last to hear of the leader
	case l.view.Holder != 0 && l.view.Epoch <= p.branch.served:
		return false
	}
	return p.branch.isLost(now) && (l.admitted || !p.awaitsMost(nodes, now))
}

// findKin marks the links that follow the leader that the kin name, or the last that served one.
func (p *pool) findKin(nodes []*node) {
	p.hearKin(nodes)
	for _, n := range nodes {
		if holder := n.link.view.Holder; holder != 0 && (holder == p.branch.leader || holder == p.branch.servedBy) {
			n.link.kin = true
		}
	}
	p.hearKin(nodes)
}

// hearKin goes by what they say now, even if that is earlier than before: an epoch that began on a head that was put back comes to nothing.
func (p *pool) hearKin(nodes []*node) {
	var named, served uint64
	for _, n := range nodes {
		view := n.link.view
		if !n.link.kin {
			continue
		}
		if leader := cmp.Or(view.Holder, view.Winner); leader != 0 && (view.Epoch > named || view.Epoch == named && view.Holder != 0) {
			p.branch.leader, named = leader, view.Epoch
		}
		if view.Ready && view.Holder != 0 && view.Epoch > served {
			served = view.Epoch
			p.branch.served, p.branch.servedBy = served, view.Holder
		}
	}
}

// mostFollow returns a view with the leader that more than half of the endpoints follow, or nil, and whether all
// the pool's nodes do. Discovered nodes have no vote, since a copy that is in use announces its own.
func (p *pool) mostFollow(nodes []*node) (view *extension.View, all bool) {
	endpoints := 0
	for _, n := range p.nodes {
		if isConfigured(n) {
			endpoints++
		}
	}
	for _, n := range nodes {
		followers, votes := 0, 0
		for _, other := range nodes {
			if other.link.view.Holder != n.link.view.Holder {
				continue
			}
			if followers++; isConfigured(other) {
				votes++
			}
		}
		if n.link.view.Holder != 0 && 2*votes > endpoints {
			return n.link.view, followers == len(p.nodes)
		}
	}
	return nil, false
}

// awaitsMost reports whether a pool that has just started may yet find that most endpoints follow another leader than one of the nodes does.
func (p *pool) awaitsMost(nodes []*node, now time.Time) bool {
	return p.branch.leader == 0 && now.Before(p.started.Add(chooseTimeout)) && slices.ContainsFunc(nodes, func(n *node) bool {
		differs := func(other *node) bool { return other.link.view.Holder != n.link.view.Holder }
		return n.link.view.Holder != 0 &&
			(slices.ContainsFunc(nodes, differs) || slices.ContainsFunc(p.nodes, func(other *node) bool { return !other.tried }))
	})
}

// compare finds out, if it can, whether a link that has had the view before is of a kin's branch. In one cluster the
// epoch of linearizable reads never goes back. So if other has one epoch before and after a read at own, that read had its leader.
func (p *pool) compare(own, other *link, before *extension.View) {
	between, err := own.leader(own.ctx)
	p.update(func() {
		own.asked, own.answered = false, err == nil || status.Code(err) == codes.Unimplemented
		if err == nil && between.Holder == before.Holder {
			other.kin = true
		}
	})
	if err != nil || between.Holder == 0 || between.Holder == before.Holder {
		return
	}
	ctx, cancel := context.WithTimeout(other.ctx, compareTimeout)
	defer cancel()
	if after, err := other.leader(ctx); err == nil && after.Epoch == before.Epoch && after.Holder == before.Holder {
		p.update(func() { other.copy = true })
	}
}

// leader returns the node's epoch and holder as they are after a linearizable read.
func (l *link) leader(ctx context.Context) (*extension.View, error) {
	reply := new(wrapperspb.StringValue)
	if err := l.conn.Invoke(ctx, extension.LeaderPath, new(emptypb.Empty), reply); err != nil {
		return nil, err
	}
	return extension.DecodeView(reply)
}
