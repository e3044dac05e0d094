package protocol

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Only the leader can tell who is behind: to a follower whose stream is late, everything on it looks current. None of this bears on safety.

// behindBy returns how much longer the entry after index has waited than the first that is not committed.
func (l *leader) behindBy(index entry.Index) time.Duration {
	base := l.log.base.Index
	return max(l.waited(max(index, base))-l.waited(max(l.committed, base)), 0)
}

// abreast reports whether p could take over without first fetching much, during which nothing would be written.
func (l *leader) abreast(p *peer) bool { return l.behindBy(p.synced) < l.ProgressTimeout }

// farBehind is the lag from which a node had better not forward writes, since their callers may give up before it can answer.
func (c *Config) farBehind() time.Duration { return c.BucketTimeout / 2 }

// FarBehind returns, at a leader, the followers that trail both the commit and the best of them by so much.
// Each does until it shows the entry due. If all are slow together none does, since their clients would do no better at another.
func (m *Machine) FarBehind() (names []string, due entry.Index) {
	l := m.leader
	if l == nil {
		return nil, 0
	}
	follows := func(p *peer) bool { return l.live(p) && p.streaming && !p.ack.Restoring }
	var best entry.Index
	for _, p := range l.peers {
		if follows(p) {
			best = max(best, min(p.ack.Matched, l.committed))
		}
	}
	if best < l.log.base.Index {
		return nil, 0
	}
	due = l.log.lastBy(l.now - l.waited(best) - l.farBehind())
	for _, p := range l.peers {
		if follows(p) && p.ack.Matched < due {
			names = append(names, p.name)
		}
	}
	return names, due
}
