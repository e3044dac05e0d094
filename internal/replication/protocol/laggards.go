package protocol

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A follower that falls out of the leader's log must restore, which sends all its watchers to the bucket. So the leader
// keeps the entries that a slow or paused one lacks, and so do the nodes that may relay them. They stay in the memory that
// is set aside for the backlog, since both are the end of the same log. See journal/1101-keeping-a-laggard.md.

// laggardSilence is how long entries are kept for a follower that says nothing.
func (c *Config) laggardSilence() time.Duration { return 10 * c.BucketTimeout }

// noteLaggards finds the entry after which the slowest follower goes on, of those that there is room for.
func (l *leader) noteLaggards() {
	l.keepAfter = 0
	for _, p := range l.peers {
		follows := p.able() && p.streaming && l.now < p.heardAt+l.laggardSilence()
		if follows && !l.leavesToRestore(p) && l.canKeepAfter(p.received) && (l.keepAfter == 0 || p.received < l.keepAfter) {
			l.keepAfter = p.received
		}
	}
}

// A pursuit is a full follower's way back from far behind.
type pursuit struct {
	began     MonoTime // or 0
	firstLag  time.Duration
	noRestore MonoTime // until then
	restores  int
}

// pursuitMax is about what a restore of the largest store takes.
func (c *Config) pursuitMax() time.Duration { return 3 * c.BucketTimeout }

// leavesToRestore reports whether p would need longer on the stream, at its pace so far. A restore does nothing for
// a node that is too slow for the writes, so each doubles the wait for the next.
func (l *leader) leavesToRestore(p *peer) bool {
	g, lag := &p.pursuit, l.waited(p.received)
	farBehind := p.behind && lag >= l.pursuitMax()*2/3 && p.received >= l.log.base.Index
	switch spent := l.now - g.began; {
	case !farBehind || !l.live(p) || p.ack.Light || p.ack.Restoring || len(l.spill.chunks) > 0:
		g.began = 0
	case g.began == 0:
		g.began, g.firstLag = l.now, lag
	case spent >= l.pursuitMax()/6 && l.now >= g.noRestore && (g.firstLag-lag).Seconds()/spent.Seconds() < g.firstLag.Seconds()/l.pursuitMax().Seconds():
		l.logger.Info("a follower gains too slowly, so its entries are no longer kept for it", "follower", p.name, "behind", lag)
		g.began, g.noRestore, g.restores = 0, l.now+20*l.BucketTimeout<<min(g.restores, 6), g.restores+1
		return true
	}
	return false
}

// keepAfterFor returns what p is asked to keep, which as a rule is nothing.
func (l *leader) keepAfterFor(p *peer) entry.Index {
	if (p.inlet || p.standing == Voting || l.now < l.busyUntil && l.mayFeed(p)) && l.waited(l.keepAfter) >= l.inletLag() {
		return l.keepAfter
	}
	return 0
}

func (m *Machine) canKeepAfter(index entry.Index) bool {
	return index != 0 && index >= m.log.base.Index && m.log.memoryAfter(index) <= m.LaggardBytes
}

// trimLimit returns how far the log in memory may be trimmed.
func (m *Machine) trimLimit() entry.Index {
	var after entry.Index
	if m.leader != nil {
		after = m.leader.keepAfter
	} else if m.source != nil {
		after = m.source.keepAfter
		if after != 0 { // if it has less, the laggard can be fed from here once it has come so far
			after = max(after, m.log.base.Index)
		}
	}
	if after < m.disposable() && m.canKeepAfter(after) {
		return after
	}
	return m.disposable()
}

// A trail is the oldest commit that a follower has heard of, and whose entry it may still lack.
type trail struct {
	index   entry.Index
	heardAt MonoTime
	since   MonoTime // when such an entry was first late, or 0 if the last came promptly
}

func (m *Machine) noteTrail(s *follower) {
	t := &s.trail
	switch prompt := m.now < t.heardAt+m.inletLag(); {
	case s.matched >= t.index:
		if t.index, t.heardAt = s.committed, m.now; prompt {
			t.since = 0
		}
	case !prompt && t.since == 0:
		t.since = m.now
	}
}

// CatchingUp reports whether work that can wait should leave this follower's link to the stream, since its vote waits for that.
// That holds for no longer than a pursuit may take.
func (m *Machine) CatchingUp() bool {
	s := m.source
	return s != nil && s.trail.since != 0 && m.now < s.trail.since+m.pursuitMax()
}
