package protocol

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/interest"
)

// Under load a light process is sent only the large values that it has asked for: its other entries are thin. Its
// interest is a hint. A value that it lacks is fetched by name, so a stale hint costs time and never an answer. Three rules keep
// thin entries from every place that must have the values:
//
//  1. A full process takes none, and a light one turns full only once it has none left.
//  2. It offers its log to a takeover, a recovery, a repair or a guest only as far as that is whole.
//  3. In an outage it copies the leader's spill, where it cannot make its own.
//
// The rest of this file only decides what is sent. See journal/1102-only-the-values-that-it-watches.md.

// withoutThin returns a, cut short before its first thin entry unless this process may take those. The leader will hear of the gap.
func (m *Machine) withoutThin(a *Append) *Append {
	if m.Light || !a.MayThin {
		return a
	}
	whole := *a
	if i := slices.IndexFunc(a.Entries, (*entry.Entry).Thin); i >= 0 {
		whole.Entries = a.Entries[:i]
	}
	return &whole
}

// shedThin trims the thin entries that the bucket or the spill has, and reports whether none are left.
func (m *Machine) shedThin() bool {
	for m.log.hasThin(m.log.base.Index, m.log.lastIndex()) {
		if m.restore.needed || m.log.base.Index >= m.disposable() { // a restore trims by itself
			return false
		}
		m.log.trimTo(0, m.log.base.Index+1)
	}
	return m.source == nil || !slices.ContainsFunc(m.source.pending, (*entry.Entry).Thin)
}

// lastWhole returns how far the log goes on from the bucket and the spill, before it has a thin entry. All that
// an earlier process left on this disk comes before those.
func (m *Machine) lastWhole() entry.Position {
	from := m.log.base.Index
	if m.log.contains(m.storedTip()) {
		from = m.storedTip().Index
	}
	return m.log.position(m.log.wholeThrough(from))
}

// copySpillOverThin is called while the next entry to spill is thin. Most spills are over before the
// memory is needed, so it waits until half of that is taken.
func (m *Machine) copySpillOverThin() {
	s, c := m.source, &m.copying
	leaderHasIt := s != nil && s.matched >= m.settled && s.spilled > m.storedTip().Index
	if leaderHasIt && c.from == "" && m.unspilledMemory(m.settled) >= m.BacklogBytes/2 {
		c.from, c.epoch = s.leader.Name, m.epoch
	}
}

// thinFor is how long a light node that has stayed behind is sent thin entries, whatever the load.
func (c *Config) thinFor() time.Duration { return 20 * c.loadMemory() }

// chooseThin decides who may be sent thin entries. While there is room for whole ones, they save a light node's readers a round trip.
func (l *leader) chooseThin() {
	busy := l.now < max(l.heavyUntil, l.crowdedUntil)
	for _, p := range l.peers {
		if p.trend.stuck {
			p.thinUntil = l.now + l.thinFor()
		}
		staysLight := p.ack.Light && !p.recruited && !l.head.Voters.Names(p.name)
		p.thin = staysLight && (busy || l.now < p.thinUntil) && len(l.spill.chunks) == 0 && !l.relays(p)
	}
}

// relays reports whether p passes entries on, or is about to.
func (l *leader) relays(p *peer) bool {
	return p.needed || slices.ContainsFunc(l.peers, func(q *peer) bool {
		return q.via == p || p.inlet && q.changing && l.live(q) && q.ack.Zone == p.ack.Zone
	})
}

// fill gives an Append for p its entries, from this node's log.
func (m *Machine) fill(a *Append, p *peer, through entry.Index) {
	a.Entries = m.log.entries(a.After.Index, through)
	if !a.MayThin || p == nil || p.wants == nil {
		return
	}
	a.Interest = p.wants.ID()
	for i, e := range a.Entries {
		if !e.Thin() && p.wants.CanSpare(e) {
			a.Entries[i] = e.Thinned()
		}
	}
}

// ownInterest is what a light process wants.
type ownInterest struct {
	filter *interest.Filter // nil stands for every value

	toldID uint64
	toldTo string
	toldAt MonoTime

	weighed           int // entries, by this filter
	bytes, spareBytes int // of a sample of the latest entries
}

// SetInterest says which large values this process wants while it is light.
func (m *Machine) SetInterest(f *interest.Filter) { m.interest.filter, m.interest.weighed = f, 0 }

// tellInterest answers a node that has filled an Append by another filter than the present one.
func (m *Machine) tellInterest(to string, a *Append) {
	own := &m.interest
	if !m.Light || !a.MayThin || len(a.Entries) == 0 || own.filter == nil || a.Interest == own.filter.ID() {
		return
	}
	if onItsWay := own.toldID == own.filter.ID() && own.toldTo == to && m.now < own.toldAt+m.ProgressTimeout; !onItsWay {
		own.toldID, own.toldTo, own.toldAt = own.filter.ID(), to, m.now
		m.env.Send(to, &Interest{own.filter})
	}
}

// weigh notes, for some of the entries, whether they could be thin. It takes all of the first that a filter meets,
// or the routes would go by a handful of entries, or by the filter before.
func (own *ownInterest) weigh(e *entry.Entry) {
	const oneIn, memory = 7, 64
	if own.filter == nil || own.weighed >= memory && e.Checksum%oneIn != 0 {
		return
	}
	own.weighed++
	own.bytes += e.PlainBytes() - own.bytes/memory
	if own.spareBytes -= own.spareBytes / memory; own.filter.CanSpare(e) {
		own.spareBytes += e.PlainBytes() - len(e.Summary())
	}
}

// sparePercent returns how much of the entries' bytes this process can do without.
func (own *ownInterest) sparePercent() uint64 {
	return uint64(min(100*own.spareBytes/max(own.bytes, 1), 100))
}
