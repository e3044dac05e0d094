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
		if follows && l.canKeepAfter(p.received) && (l.keepAfter == 0 || p.received < l.keepAfter) {
			l.keepAfter = p.received
		}
	}
}

// keepAfterFor returns what p is asked to keep, which as a rule is nothing.
func (l *leader) keepAfterFor(p *peer) entry.Index {
	if (p.inlet || p.standing == Voting) && l.waited(l.keepAfter) >= l.inletLag() {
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
	}
	if after < m.disposable() && m.canKeepAfter(after) {
		return after
	}
	return m.disposable()
}
