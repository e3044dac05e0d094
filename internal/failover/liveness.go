package failover

import (
	"time"

	"github.com/cairn-kv/cairn/internal/extension"
)

const (
	// suspectTimeout is how long a node that another reports silent has to answer.
	// It ends about when a takeover does, so it adds nothing to a leader's death.
	suspectTimeout = 100 * time.Millisecond
	// A node is probed once its heartbeat is plainly late.
	busyProbeAfter = extension.BusyHeartbeat * 5 / 4
	idleProbeAfter = extension.IdleHeartbeat * 5 / 4
	// quietTimeout lets TCP send such a probe three times.
	quietTimeout = 1200 * time.Millisecond
	// checkInterval is how soon the pool notices that an idle node has become busy.
	checkInterval = time.Second
	// behindTimeout is long enough for every survivor to have heard of a new leader.
	behindTimeout = 200 * time.Millisecond
	// A node that is ready again within mistakeWindow of being left was only slow, and
	// sending every call again made the cluster slower. So after mistakesFree of those,
	// each doubles the two short timeouts, until there has been none for calmAfter.
	mistakeWindow = 2 * time.Second
	mistakesFree  = 1
	doublingsMax  = 5
	calmAfter     = 10 * time.Second
)

// mistakes counts how often a pool has left a live node since it was last calm.
type mistakes struct {
	count int
	last  time.Time
}

func (m *mistakes) recent(now time.Time) int {
	if now.Sub(m.last) > calmAfter {
		return 0
	}
	return m.count
}

func (m *mistakes) add(now time.Time) { m.count, m.last = m.recent(now)+1, now }

// stretch returns a timeout as it is after the recent mistakes.
func (m *mistakes) stretch(timeout time.Duration, now time.Time) time.Duration {
	return timeout << min(max(m.recent(now)-mistakesFree, 0), doublingsMax)
}

// countMistakes notes the nodes that are ready again soon after they were left.
func (p *pool) countMistakes(now time.Time) {
	for _, n := range p.nodes {
		if n.ready() && now.Sub(n.leftAt) < mistakeWindow {
			p.mistakes.add(now)
			n.leftAt = time.Time{}
		}
	}
}

// suspect gives a node a moment to show that the report of its silence is wrong.
// The node that made the report may itself be the one that is cut off.
func (p *pool) suspect(l *link) {
	if !l.suspected {
		l.suspected = true
		now := time.Now()
		p.startProbe(l, now, p.mistakes.stretch(suspectTimeout, now))
	}
}

func (p *pool) startProbe(l *link, now time.Time, timeout time.Duration) {
	l.probedAt, l.probeDeadline = now, now.Add(timeout)
	go func() {
		l.probe()
		p.update(func() {})
	}()
}

// checkProbes starts and judges probes. It returns when it must be called again.
func (p *pool) checkProbes(now time.Time) (next time.Time) {
	for _, n := range p.nodes {
		l := n.link
		if l == nil {
			continue
		}
		heardAt := l.socket.heardAt()
		if heardAt.After(l.probedAt) {
			l.probedAt, l.suspected = time.Time{}, false
		}
		due := heardAt.Add(idleProbeAfter)
		if n.calls.Load() > 0 || l.view == nil {
			due = heardAt.Add(busyProbeAfter)
		}
		switch probing := !l.probedAt.IsZero(); {
		case !probing && now.Before(due):
			next = earliest(next, due)
		case !probing:
			p.startProbe(l, now, quietTimeout)
			next = earliest(next, l.probeDeadline)
		case now.Before(l.probeDeadline):
			next = earliest(next, l.probeDeadline)
		case l.suspected:
			p.leave(n, Reported)
		default:
			p.leave(n, Quiet)
		}
	}
	return next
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
		if l.abandonAt.IsZero() {
			l.abandonAt = now.Add(p.mistakes.stretch(behindTimeout, now))
		}
		if !l.abandoned(now) {
			next = earliest(next, l.abandonAt)
		} else if n.calls.Load() > 0 {
			p.leave(n, LeftBehind)
		}
	}
	return next
}

// abandoned reports whether the node has been behind for too long to take calls.
func (l *link) abandoned(now time.Time) bool {
	return !l.abandonAt.IsZero() && !now.Before(l.abandonAt)
}

// newestView returns the view of a working node in the latest epoch, the leader's
// own if possible. It returns nil if no node has a leader.
func (p *pool) newestView() (newest *extension.View) {
	for _, n := range p.nodes {
		if !n.usable() || !n.link.view.Ready || n.link.suspected {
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
