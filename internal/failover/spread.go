package failover

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// This file spreads a pool's affinities evenly over its homes: the nodes of its own zone or, without
// those, all. Nodes report no load, since a whole fleet would act on the same late report. When a home is added to n
// others, each affinity moves to it by a chance of one in n+1, and no other moves. See journal/671-clients-spread-and-keep-to-their-zone.md.

const (
	// Nobody moves unforced to a node that has been a home for less than settledAfter. Each affinity waits up to three times as long.
	settledAfter = 5 * time.Second
	// A node is strained if it refuses or sits on a call, or if slowProbesMax in a row take slowProbe.
	slowProbe     = 50 * time.Millisecond
	slowProbesMax = 3
	// If it is of the pool's zone, that is not preferred for spillFor, and up to as long again.
	spillFor = 5 * time.Minute
	// With fewer learners than this the voters are homes too.
	sparingLearnersMin = 6
	// An Affinity goes back to a node that was behind after its own delay. That doubles each time, at most absenceDoublingsMax times.
	absenceDoublingsMax = 6
	// followPause is the least time between a stream's attempts to follow its Affinity.
	followPause = 10 * time.Second
	// Each try is at a node that is chosen by chance. After roomTriesMax the caller resumes the stream, so that the watches that fit go on.
	roomTriesMax = 16
)

// A Scope is which nodes a pool uses.
type Scope struct {
	// Cluster is the one to serve, or 0 for the one that most endpoints first lead to.
	Cluster uint64 `json:"cluster,string"`
	// Zone, unless it is empty, is the one whose nodes are preferred.
	Zone string `json:"zone"`
	// Discover adds the members that the endpoints announce, if there are several endpoints: etcd's
	// client makes a connection to a single one for a call about that node. A pool with an Observer always adds them.
	Discover bool `json:"discover"`
}

// A home is a ready node that affinities should be on.
type home struct {
	node  *node
	since time.Time
}

// A placement is where an Affinity is.
type placement struct {
	node  *node
	at    time.Time     // the homes of that time have had their chance
	delay time.Duration // before a later one has
	absence
}

// An absence is from a node that an Affinity has left only because it was behind. Without a way back, each such moment would cost that node its readers for good.
type absence struct {
	from  *node // or nil
	until time.Time
	times int // that the Affinity has left a node so
}

// findHomes returns the homes among the nodes that take calls. A moment without a leader makes none of them new.
func (p *pool) findHomes(usable []*node, now time.Time) (homes []home) {
	local := func(n *node) bool { return p.scope.Zone != "" && strings.EqualFold(n.link.view.Zone, p.scope.Zone) }
	sparing, hasLocal := sparesVoters(usable), false
	spared := func(n *node) bool { return sparing && !n.link.view.Learner }
	for _, n := range usable {
		n.link.wasReady = n.link.wasReady || n.ready()
		hasLocal = hasLocal || n.link.wasReady && local(n) && !spared(n)
		if n.traffic.strained.Swap(false) && local(n) && now.After(p.spillsUntil) {
			p.spillsUntil = now.Add(spillFor + rand.N(spillFor))
		}
	}
	for _, n := range p.nodes {
		switch l := n.link; {
		case l == nil:
			n.traffic.strained.Store(false)
		case !slices.Contains(usable, n) || spared(n) || hasLocal && now.After(p.spillsUntil) && !local(n):
			l.homeSince = time.Time{}
		case n.ready():
			if l.homeSince.IsZero() {
				l.homeSince = now
			}
			homes = append(homes, home{n, l.homeSince})
		}
	}
	return homes
}

// sparesVoters reports whether there are learners enough to carry all the clients. Every write waits
// for the voters, whose links also feed the learners. See journal/646-ten-times-in-three-zones.md.
func sparesVoters(usable []*node) bool {
	var learners, voters int
	for _, n := range usable {
		if !n.link.view.Learner {
			voters++
		} else if n.link.wasReady || n.ready() {
			learners++
		}
	}
	return learners >= max(sparingLearnersMin, 2*voters)
}

// noteProbe takes the time that n took to answer one.
func (n *node) noteProbe(l *link, took time.Duration) {
	if l.slowProbes++; took < slowProbe {
		l.slowProbes = 0
	}
	if l.slowProbes >= slowProbesMax && n.link == l {
		setFlag(&n.traffic.strained)
	}
}

// nodeFor returns the node of the call's Affinity, which it first moves if it must or should.
func (k *picker) nodeFor(ctx context.Context, avoid *node) *node {
	for affinity := k.affinityOf(ctx); ; {
		old := affinity.placement.Load()
		if next := k.place(old, avoid, time.Now); next == old || affinity.placement.CompareAndSwap(old, next) {
			return next.node
		}
	}
}

// place returns old, which may be nil, or what is to replace it. It seldom reads the clock.
func (k *picker) place(old *placement, avoid *node, now func() time.Time) *placement {
	if old != nil && old.node != avoid && slices.Contains(k.usable, old.node) {
		return k.review(old, now)
	}
	// New affinities are dealt out in turn. One that moves goes by chance: if it went by
	// turns, clients that had once moved together would do so for ever, and all end up on one node.
	turn := rand.Uint32()
	if old == nil {
		turn = k.pool.turn.Add(1)
	}
	next := &placement{node: k.choose(turn, avoid), at: now(), delay: settledAfter + rand.N(2*settledAfter)}
	if old != nil {
		next.absence = old.absence
	}
	if old != nil && old.from == nil && old.node == avoid && avoid.traffic.lagged.Load() {
		next.absence = absence{avoid, next.at.Add(next.delay << min(old.times, absenceDoublingsMax)), old.times + 1}
	}
	return next
}

// endAbsence returns what is to replace a placement whose absence is over. A node that has been lost meanwhile gets its share as any new home does.
func (k *picker) endAbsence(old *placement) *placement {
	next := *old
	if slices.ContainsFunc(k.homes, func(h home) bool { return h.node == old.from && !h.since.After(old.at) }) {
		next.node = old.from
	}
	next.from = nil
	return &next
}

// choose returns the one of the best nodes whose turn it is.
func (k *picker) choose(turn uint32, avoid *node) *node {
	var homes []*node
	for _, h := range k.homes {
		homes = append(homes, h.node)
	}
	for _, nodes := range [][]*node{homes, k.ready, k.usable} {
		if others := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n == avoid }); len(others) > 0 {
			return others[turn%uint32(len(others))]
		}
	}
	return avoid
}

// review is place for an Affinity that could stay.
func (k *picker) review(old *placement, now func() time.Time) *placement {
	if old.from != nil && now().After(old.until) {
		return k.endAbsence(old)
	}
	var known time.Time // it has no cause to move to the homes of that time
	if i := slices.IndexFunc(k.homes, func(h home) bool { return h.node == old.node }); i >= 0 {
		known = slices.MaxFunc([]time.Time{old.at, k.homes[i].since}, time.Time.Compare)
	}
	if !slices.ContainsFunc(k.homes, func(h home) bool { return h.since.After(known) }) || !slices.Contains(k.ready, old.node) {
		return old
	}
	settled := now().Add(-old.delay)
	if old.at.After(settled) || !slices.ContainsFunc(k.homes, func(h home) bool { return h.since.After(known) && !h.since.After(settled) }) {
		return old
	}
	next := &placement{old.node, settled, old.delay, old.absence}
	choices := slices.DeleteFunc(slices.Clone(k.homes), func(h home) bool { return h.since.After(settled) })
	if h := choices[rand.N(len(choices))]; h.since.After(known) {
		next.node = h.node
	}
	return next
}

// isLeftBehind reports whether s should try to follow its Affinity to another node. It needs the lock.
func (s *stream) isLeftBehind() bool {
	a := s.current.attempt
	p := a.pool.Load()
	if _, isWatch := s.position.(*watchPosition); p == nil || s.closedSend && !isWatch { // any other is about to end
		return false
	}
	k := p.picker.Load()
	return len(k.homes) > 0 && k.nodeFor(s.ctx, nil) != a.picked.Load() && time.Since(s.followedAt) > followPause
}

// followAffinity moves s, but only if the next node lets its caller in: a stream outlives its token, and could not be resumed without.
func (s *stream) followAffinity() {
	s.mu.Lock()
	s.followedAt = time.Now()
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.WithValue(s.ctx, attemptKey{}, &attempt{findings: &s.loop.retrier.findings}), promptAnswer)
	defer cancel()
	call, err := s.openOther(ctx, new(grpc.StreamDesc), pb.Maintenance_Status_FullMethodName)
	if err == nil && call.SendMsg(new(pb.StatusRequest)) == nil && call.RecvMsg(new(pb.StatusResponse)) == nil {
		Shed(s)
	}
}

// mayFindRoom reports whether s should try another node, since by this response the present one has no room for one of its watches.
// It goes on for as long as it has just left a node that served it, and otherwise for roomTriesMax nodes.
func (s *stream) mayFindRoom(response any) bool {
	r, _ := response.(*pb.WatchResponse)
	s.roomTries++
	return strings.HasPrefix(r.GetCancelReason(), noRoomPrefix) && (s.roomTries <= roomTriesMax || time.Since(s.followedAt) < followPause)
}
