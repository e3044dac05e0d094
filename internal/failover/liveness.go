package failover

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

const (
	// suspectTimeout is how long a node has to send anything at all after another node has reported it
	// silent. The report alone is not enough, since it may come from a node that is itself cut off. The
	// timeout ends at about the time that a takeover does.
	suspectTimeout = 100 * time.Millisecond
	// A node is probed once its heartbeat is a quarter of an interval late.
	busyProbeAfter = extension.BusyHeartbeat * 5 / 4
	idleProbeAfter = extension.IdleHeartbeat * 5 / 4
	// A node is also probed after probeAfterBytes have been read from it. A caller that only reads still
	// needs its window updates to reach the node, and with gRPC's smallest window a stream can stall after 48
	// KiB without them.
	probeAfterBytes = 32 << 10
	// probeTimeout is how long a node has to answer a probe. It lets TCP send the probe three times.
	probeTimeout = 1200 * time.Millisecond
	// largeResponseBytes is more than heartbeats and views add up to in one probeTimeout. If so much arrives,
	// and it is not watch events, a large response is on its way.
	largeResponseBytes = 4 << 10
	// checkInterval is how often the pool looks at its calls, and the least time between probes.
	checkInterval = time.Second
	// behindTimeout is how long a node may say that it is not ready, while another says that it is, before it
	// is left. When all nodes cease to be ready together, each has said so within this time.
	behindTimeout = 200 * time.Millisecond
	// Leaving a node was a false alarm if the node is ready again within falseAlarmWindow: it was only slow,
	// and sending every call again made the cluster slower. Leaving a node that only this pool finds at fault
	// counts as a false alarm at once, since an overloaded client may never get as far as seeing the node
	// ready again.
	falseAlarmWindow = dialPauseMax + time.Second
	// Each false alarm after the first falseAlarmsFree doubles the timeouts above, up to doublingsMax times.
	// The count starts again when there has been none for falseAlarmsExpireAfter.
	falseAlarmsFree        = 1
	doublingsMax           = 5
	falseAlarmsExpireAfter = 10 * time.Second
)

// falseAlarms counts how often a pool has lately left a node that was alive.
type falseAlarms struct {
	count int
	last  time.Time
}

// recent returns the count, or 0 if it has expired.
func (m *falseAlarms) recent(now time.Time) int {
	// The time that two probes may take is added, since no alarm can be raised while a probe is still
	// awaited.
	if now.Sub(m.last) > falseAlarmsExpireAfter+2*probeTimeout<<doublings(m.count) {
		return 0
	}
	return m.count
}

func (m *falseAlarms) add(now time.Time) { m.count, m.last = m.recent(now)+1, now }

// scale returns a timeout, doubled as often as the recent false alarms call for.
func (m *falseAlarms) scale(timeout time.Duration, now time.Time) time.Duration {
	return timeout << doublings(m.recent(now))
}

func doublings(count int) int { return min(max(count-falseAlarmsFree, 0), doublingsMax) }

// countFalseAlarms notes the nodes that are ready again soon after they were left.
func (p *pool) countFalseAlarms(now time.Time) {
	for _, n := range p.nodes {
		if n.ready() && now.Sub(n.leftAt) < falseAlarmWindow {
			p.falseAlarms.add(now)
			n.leftAt = time.Time{}
		}
	}
}

// checkProbes starts the probes that are due, and leaves each node whose probe has timed out. It returns the
// time at which it must be called again, or zero.
func (p *pool) checkProbes(now time.Time) (next time.Time) {
	for _, n := range p.nodes {
		l := n.link
		if l == nil {
			continue
		}
		if !l.probing {
			if due := n.probeDue(); now.Before(due) {
				next = earliest(next, due)
				continue
			}
			p.startProbe(n, now)
		}
		deadline, why := p.probeDeadline(l, now)
		switch {
		case now.Before(deadline):
			next = earliest(next, deadline)
		case why == Unanswered && n.probeIsQueued():
			n.startWaiting(now) // the pool looks again within checkInterval
		default:
			p.leave(n, why)
		}
	}
	return next
}

// probeDue returns when n must next be probed. Probes would be most of what an idle client costs a node, so a
// client that waits for no answer relies on the node's heartbeats.
func (n *node) probeDue() time.Time {
	switch l := n.link; {
	case !l.suspectedAt.IsZero():
		return l.suspectedAt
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
	l.probing, l.probedAt = true, now
	n.traffic.waiting.Store(new(atomic.Int32))
	n.startWaiting(now)
	go func() {
		l.probe()
		p.update(func() {
			l.probing = false
			if !now.Before(l.suspectedAt) { // the answer to a probe sent before the report may predate the node's death
				l.suspectedAt = time.Time{}
			}
		})
	}()
}

// startWaiting starts, or starts again, the time that n has to answer its probe.
func (n *node) startWaiting(now time.Time) {
	n.link.waitingSince, n.link.readBefore = now, n.link.socket.bytes.Load()
	n.traffic.answered.Store(false)
	n.traffic.pushed.Store(false)
}

// probeDeadline returns when l is to be left if its probe stays unanswered, and for what reason.
func (p *pool) probeDeadline(l *link, now time.Time) (time.Time, Reason) {
	heardAt := l.socket.heardAt()
	deadline, why := l.waitingSince.Add(p.falseAlarms.scale(probeTimeout, now)), Quiet
	if heardAt.After(l.waitingSince) {
		why = Unanswered
	}
	sooner := latest(l.suspectedAt, heardAt).Add(p.falseAlarms.scale(suspectTimeout, now))
	if !l.suspectedAt.IsZero() && sooner.Before(deadline) {
		return sooner, Reported
	}
	return deadline, why
}

// probeIsQueued reports whether n's probe is only queued behind other data on a slow link. That is so if
// other requests are being answered, or if many bytes are arriving that are not watch events, and so must
// belong to a large response.
func (n *node) probeIsQueued() bool {
	return n.traffic.answered.Load() || !n.traffic.pushed.Load() && n.link.socket.bytes.Load()-n.link.readBefore >= largeResponseBytes
}

// checkBehind moves calls off the nodes that say that they are not ready, provided that another node is
// ready. It returns the time at which it must be called again, or zero.
func (p *pool) checkBehind(now time.Time) (next time.Time) {
	hasReady := slices.ContainsFunc(p.nodes, (*node).ready)
	for _, n := range p.nodes {
		switch l := n.link; {
		case !n.usable():
		case l.view.Ready || !hasReady:
			l.leaveAt = time.Time{}
		case l.leaveAt.IsZero():
			l.leaveAt = now.Add(p.falseAlarms.scale(behindTimeout, now))
			fallthrough
		case !l.behindTooLong(now):
			next = earliest(next, l.leaveAt)
		case n.calls.Load() > 0:
			p.leave(n, LeftBehind)
		}
	}
	return next
}

// behindTooLong reports whether the node has been behind for too long to take calls.
func (l *link) behindTooLong(now time.Time) bool {
	return !l.leaveAt.IsZero() && !now.Before(l.leaveAt)
}
