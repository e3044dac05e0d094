package failover

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

const (
	// suspectTimeout is how long a node that another reports silent has to answer.
	suspectTimeout = 100 * time.Millisecond
	// agreedTimeout is the same once most members report it. Watches that move then are in place
	// before a new leader commits, and need not be created while the writes that have waited are delivered.
	agreedTimeout = 20 * time.Millisecond
	// A node is probed once its heartbeat is plainly late.
	busyProbeAfter = extension.BusyHeartbeat * 5 / 4
	idleProbeAfter = extension.IdleHeartbeat * 5 / 4
	// It is also probed after probeAfterBytes. A caller that reads needs the node to get
	// its credit, and with gRPC's least window a stream can stall after 48 KiB.
	probeAfterBytes = 32 << 10
	// probeTimeout lets TCP send a probe three times.
	probeTimeout = 1200 * time.Millisecond
	// largeResponseBytes in a probeTimeout are more than heartbeats and views come to.
	largeResponseBytes = 4 << 10
	// trickleTimeout is how long a probe may wait its turn on a slow link, while another node answers.
	// It doubles when one node after another is left for that, since the large message must get through somewhere.
	trickleTimeout = 10 * time.Second
	// lastResortTimeout is how long a node that does not answer is kept if no other does either. They are more
	// likely overloaded than dead, and new connections, resumed watches and repeats would keep them so.
	lastResortTimeout = 10 * time.Second
	// A node that answers a probe within promptAnswer has room for more clients.
	promptAnswer = 250 * time.Millisecond
	// crowdedFor is how long the other nodes may be busy with the clients of one that is lost.
	crowdedFor = time.Minute
	// shunnedFor is how long a node that keeps falling silent is passed over.
	shunnedFor = time.Minute
	// checkInterval is how often the pool looks at its calls, and the least time between probes.
	checkInterval = time.Second
	// behindTimeout is long enough for every survivor to have heard of a new leader.
	behindTimeout = 200 * time.Millisecond
	// takeoverTimeout is long enough for a majority that has lost its leader to have a new one.
	takeoverTimeout = 1500 * time.Millisecond
	// A node that is ready again within mistakeWindow of being left was only slow, and
	// sending every call again made the cluster slower. So after mistakesFree of those,
	// each doubles the timeouts, until there has been none for calmAfter.
	mistakeWindow = 2 * time.Second
	mistakesFree  = 1
	doublingsMax  = 5
	calmAfter     = 10 * time.Second
)

// falseAlarms counts how often a pool has left a live node since it was last calm.
type falseAlarms struct {
	count int
	last  time.Time
}

func (m *falseAlarms) recent(now time.Time) int {
	if now.Sub(m.last) > calmAfter {
		return 0
	}
	return m.count
}

func (m *falseAlarms) add(now time.Time) { m.count, m.last = m.recent(now)+1, now }

// scale returns a timeout as it is after the recent mistakes.
func (m *falseAlarms) scale(timeout time.Duration, now time.Time) time.Duration {
	return timeout << min(max(m.recent(now)-mistakesFree, 0), doublingsMax)
}

// countFalseAlarms notes the nodes that are ready again soon after they were left.
func (p *pool) countFalseAlarms(now time.Time) {
	for _, n := range p.nodes {
		if n.ready() && now.Sub(n.leftAt) < mistakeWindow {
			p.mistakes.add(now)
			n.leftAt = time.Time{}
		}
	}
}

// leaveAtOwnRisk leaves a node that may only be overloaded. That counts as a mistake at once, since such a node is not soon ready again.
func (p *pool) leaveAtOwnRisk(n *node, why Reason, now time.Time) {
	if n.usable() {
		p.mistakes.add(now)
	}
	p.leave(n, why)
	n.leftAt = time.Time{}
}

// suspect gives a node a moment to show that the report of its silence is wrong.
// The node that made the report may itself be the one that is cut off.
func (p *pool) suspect(n *node) {
	if n.link.suspectedAt.IsZero() {
		n.link.suspectedAt = time.Now()
		p.startProbe(n, n.link.suspectedAt)
	}
}

// checkProbes starts and judges probes. It returns when it must be called again.
func (p *pool) checkProbes(now time.Time) (next time.Time) {
	for _, n := range p.nodes {
		l := n.link
		if l == nil {
			continue
		}
		if l.socket.heardAt().After(l.suspectedAt) {
			l.suspectedAt = time.Time{}
		}
		if !l.probing {
			if due := n.probeDue().Add(p.mistakes.scale(checkInterval, now) - checkInterval); now.Before(due) {
				next = earliest(next, due)
				continue
			}
			p.startProbe(n, now)
		}
		deadline, why := p.probeDeadline(n, now)
		switch { // the pool looks again within checkInterval, and when any probe is answered
		case now.Before(deadline):
			next = earliest(next, deadline)
		case why == Reported:
			// If it is the leader, no other is ready.
			if p.mayFollowReport(n, (*node).heard, l.suspectedAt, now) {
				p.leave(n, why)
			}
		case why == Unanswered && n.probeIsQueued():
			if now.Sub(l.probedAt) > p.trickles.timeout(now) && p.anotherAnswers(n, (*node).ready, l.probedAt, now) {
				p.trickles.add(n, now)
				p.leave(n, why)
			} else {
				p.divertRenewals(n, now)
				n.startWaiting(now)
			}
		case p.anotherAnswers(n, (*node).ready, l.probedAt, now) || now.Sub(deadline) > lastResortTimeout:
			n.noteSilence(now)
			p.leaveAtOwnRisk(n, why, now)
		}
	}
	return next
}

// noteSilence shuns a node that has fallen silent on one connection after another. A path that loses only large
// packets lets each new one pass, and its callers would wait longer each time, since every return counts as a mistake.
func (n *node) noteSilence(now time.Time) {
	if !n.usable() {
		return
	}
	if now.Sub(n.silentAt) < 2*shunnedFor {
		n.shunnedUntil = now.Add(shunnedFor)
	}
	n.silentAt = now
}

// divertRenewals moves the renewals that wait behind a large message on n's link, if another
// node answers. Their key leases may not last until the message has come, or n is left.
func (p *pool) divertRenewals(n *node, now time.Time) {
	for renewer := range n.traffic.renewers.Range {
		if a := renewer.(*attempt); a.countedIn.Load() != nil && p.anotherAnswers(n, (*node).ready, n.link.probedAt, now) {
			a.diverted.Store(true)
			a.cancel()
		}
	}
}

// mayFollowReport reports whether to leave n for what the nodes have said of it since then. Just after
// one node is lost, the others are busy with its clients, and find fault with each other for that alone.
func (p *pool) mayFollowReport(n *node, couldServe func(*node) bool, since, now time.Time) bool {
	return now.Sub(p.lostAt) > crowdedFor || p.anotherAnswers(n, couldServe, since.Add(-checkInterval), now) ||
		now.Sub(since) > p.mistakes.scale(lastResortTimeout, now)
}

// anotherAnswers reports whether a node that could take n's calls has promptly answered
// a probe that was sent since then. If none has, it asks them.
func (p *pool) anotherAnswers(n *node, couldServe func(*node) bool, since, now time.Time) bool {
	for _, other := range p.nodes {
		if other == n || !couldServe(other) {
			continue
		}
		if !other.link.promptAt.Before(since) {
			return true
		}
		if now.Sub(other.link.probedAt) >= p.mistakes.scale(checkInterval, now) {
			p.startProbe(other, now)
		}
	}
	return false
}

// trickles remembers the last node that was left while bytes still came from it.
type trickles struct {
	node      *node
	last      time.Time
	doublings int
}

func (t *trickles) timeout(now time.Time) time.Duration {
	if timeout := trickleTimeout << t.doublings; now.Sub(t.last) < 3*timeout {
		return timeout
	}
	return trickleTimeout
}

func (t *trickles) add(n *node, now time.Time) {
	if now.Sub(t.last) >= 3*trickleTimeout<<t.doublings {
		t.doublings = 0
	} else if n != t.node {
		t.doublings++
	}
	t.node, t.last = n, now
}

// probeDue returns when n must next be probed. Probes would be most of what an idle
// client costs a node, so one that is waiting for nothing relies on heartbeats.
func (n *node) probeDue() time.Time {
	switch l := n.link; {
	case n.traffic.waiting.Load().Load() > 0 || l.socket.bytes.Load()-l.readBefore >= probeAfterBytes:
		return l.probedAt.Add(checkInterval)
	case n.calls.Load() > 0 || l.view == nil:
		return l.socket.heardAt().Add(busyProbeAfter)
	default:
		return l.socket.heardAt().Add(idleProbeAfter)
	}
}

func (p *pool) startProbe(n *node, now time.Time) {
	l := n.link
	if l.probing {
		return
	}
	l.probing, l.probedAt = true, now
	n.traffic.waiting.Store(new(atomic.Int32))
	n.startWaiting(now)
	go func() {
		l.probe()
		p.update(func() {
			n.noteProbe(l, time.Since(now))
			if l.probing, l.suspectedAt = false, (time.Time{}); time.Since(now) < promptAnswer {
				l.promptAt = now
			} else if n.link == l && l.admitted && time.Since(now) > probeTimeout/2 {
				p.mistakes.add(time.Now()) // it would soon have been one, and probes add to a node's load too
			}
		})
	}()
}

func (n *node) startWaiting(now time.Time) {
	n.link.waitingSince, n.link.readBefore = now, n.link.socket.bytes.Load()
	n.traffic.answered.Store(false)
	n.traffic.pushed.Store(false)
}

// probeDeadline returns when n is to be left if its probe stays unanswered, and for what reason.
func (p *pool) probeDeadline(n *node, now time.Time) (time.Time, Reason) {
	switch l := n.link; {
	case !l.suspectedAt.IsZero() && p.mostReport(n):
		return l.suspectedAt.Add(p.mistakes.scale(agreedTimeout, now)), Reported
	case !l.suspectedAt.IsZero():
		return l.suspectedAt.Add(p.mistakes.scale(suspectTimeout, now)), Reported
	case l.socket.heardAt().After(l.waitingSince):
		return l.waitingSince.Add(p.mistakes.scale(probeTimeout, now)), Unanswered
	default:
		return l.waitingSince.Add(p.mistakes.scale(probeTimeout, now)), Quiet
	}
}

// mostReport reports whether more than half of the members have stopped hearing from n, which is usable.
func (p *pool) mostReport(n *node) bool {
	var witnesses []uint64 // several addresses may lead to one
	for _, other := range p.nodes {
		if other.heard() && other.link.view.Silent(n.member) && !slices.Contains(witnesses, other.member) {
			witnesses = append(witnesses, other.member)
		}
	}
	return len(witnesses) > max(len(n.link.view.Members)/2, 1)
}

// probeIsQueued reports whether n's probe is only waiting its turn on a slow link. Either other
// requests are getting through, or many bytes are arriving that are not events, and so are a response.
func (n *node) probeIsQueued() bool {
	return n.traffic.answered.Load() || !n.traffic.pushed.Load() && n.link.socket.bytes.Load()-n.link.readBefore >= largeResponseBytes
}

// checkBehind moves calls off the nodes that the cluster is going on without. It
// returns when it must be called again.
func (p *pool) checkBehind(now time.Time) (next time.Time) {
	newest := p.newestView()
	for _, n := range p.nodes {
		if !n.usable() {
			continue
		}
		l := n.link
		if newest == nil || !isBehind(l.view, newest) {
			l.abandonAt = time.Time{}
			continue
		}
		if grace := p.graceFor(l.view, newest); l.abandonAt.IsZero() || grace != l.grace && !l.behindTooLong(now) {
			l.grace, l.abandonAt = grace, now.Add(p.mistakes.scale(grace, now))
		}
		if !l.behindTooLong(now) {
			next = earliest(next, l.abandonAt)
		} else if n.calls.Load() > 0 && p.mayFollowReport(n, (*node).ready, l.abandonAt, now) {
			p.leaveAtOwnRisk(n, LeftBehind, now)
		}
	}
	return next
}

// graceFor returns how long a node with that view may be behind the newest.
func (p *pool) graceFor(view, newest *extension.View) time.Duration {
	behind, working := 0, 0
	for _, n := range p.nodes {
		if n.usable() && isBehind(n.link.view, newest) {
			behind++
		} else if n.usable() {
			working++
		}
	}
	switch {
	case view.Epoch < newest.Epoch && newest.Silent(view.Self):
		return 0 // it is cut off, and will not hear of the takeover
	case view.Epoch == newest.Epoch && behind > working:
		return takeoverTimeout // the few may be a leader that is cut off, and does not know yet
	}
	return behindTimeout
}

// behindTooLong reports whether the node has been behind for too long to take calls.
func (l *link) behindTooLong(now time.Time) bool {
	return !l.abandonAt.IsZero() && !now.Before(l.abandonAt)
}

// newestView returns the view of a working node in the latest epoch, the leader's
// own if possible. It returns nil if no node has a leader.
func (p *pool) newestView() (newest *extension.View) {
	for _, n := range p.nodes {
		if !n.heard() || !n.link.view.Ready {
			continue
		}
		view := n.link.view
		if newest == nil || view.Epoch > newest.Epoch || view.Epoch == newest.Epoch && view.Self == view.Leader {
			newest = view
		}
	}
	return newest
}

func isBehind(view, newest *extension.View) bool {
	dropped := newest.Self == newest.Leader && newest.Silent(view.Self)
	return !view.Ready || view.Epoch < newest.Epoch || dropped
}
