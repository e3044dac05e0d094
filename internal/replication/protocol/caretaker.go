package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A seal ends a leader's commits before the bid, but its reads need end only before the next leader's first commit.
// In between the bucket may fail. So a leader that steps down stays on as its epoch's caretaker: it answers reads at
// the position that it had committed, until a winner dismisses it (dismissal.go).
//
// No rule of writes, uploads or announcements takes a Vouch for evidence.
//
//  1. A leader becomes a caretaker only if it was serving with several voters, and no head of its own, landed or in
//     doubt, names an entry that it has not committed. It commits and uploads nothing, and renews no key lease.
//  2. It answers a read once a quorum of the head's voters, and of any set that its put in doubt names, have said since
//     the read began, under their disk leases, that they have not been dismissed.
//  3. It ends when it is dismissed or halts, when it has heard no quorum for a lease, and when its read lease is over.
//  4. A seal dismisses at once if it is for an heir, for a saved log, or for a bidder whose lease is shorter than the
//     head's. So does the seal of a node that is stopping, and of a holder that is no caretaker.
//  5. A recovery takes the nodes that it gives up for a caretaker's quorum, unless the head names an entry of its own epoch.
//
// test/model/caretaker checks these rules, and journal/1040-a-caretaker-for-reads.md has the argument.

// A caretaker is what is left of a leader. It knows nothing of later heads.
type caretaker struct {
	epoch     entry.Epoch
	committed entry.Position
	sets      []head.Voters // any of which a winner may find in the head
	quorum    int
	since     MonoTime

	// `cairn recover` relies on these three, as on a leader's: see readlease.go.
	until    MonoTime
	quorumAt MonoTime
	gapMax   MonoTime

	probe    uint64 // the last that was sent
	probeAt  MonoTime
	vouchers map[head.Member]voucher
	waiters  []caretakersRead
}

type voucher struct {
	probe   uint64 // the last that it answered under its disk lease
	heardAt MonoTime
}

type caretakersRead struct {
	probe uint64 // the first one sent after it arrived
	done  func(committed entry.Index)
}

// becomeCaretaker returns nil if voters could not show that this leader has no successor, or a read-only node may get ahead of it.
func (l *leader) becomeCaretaker() *caretaker {
	sets, named := []head.Voters{l.head.Voters}, l.head.Tip
	if l.changeInDoubt() {
		sets = append(sets, l.change.voters)
	}
	if l.put != nil {
		named = l.put.head.Tip
	}
	sealable := !slices.ContainsFunc(sets, func(voters head.Voters) bool { return regimeOf(voters) != quorumMode })
	if !l.serving() || l.unclaimed() || !sealable || named.Index > l.committed || !l.hasReadLease() {
		return nil
	}
	return &caretaker{
		epoch: l.epoch, committed: l.log.position(l.committed), sets: sets, quorum: l.head.Quorum, since: l.now,
		until: l.renewedAt() + l.ReadLeaseMin, quorumAt: l.outage.quorumAt, gapMax: l.head.Lease,
		vouchers: map[head.Member]voucher{},
	}
}

// quorumIs reports whether that holds of a quorum of every set.
func (c *caretaker) quorumIs(that func(voucher) bool) bool {
	return !slices.ContainsFunc(c.sets, func(voters head.Voters) bool {
		count := voters.Count(func(v head.Member) bool { return that(c.vouchers[v]) })
		return count < c.quorum
	})
}

func (c *caretaker) heardSince(at MonoTime) bool {
	return c.quorumIs(func(v voucher) bool { return v.heardAt >= at })
}

func (c *caretaker) take(from head.Member, probe uint64, now MonoTime) {
	c.vouchers[from] = voucher{max(c.vouchers[from].probe, probe), now}
}

func (c *caretaker) answerReads() {
	for len(c.waiters) > 0 && c.quorumIs(func(v voucher) bool { return v.probe >= c.waiters[0].probe }) {
		done := c.waiters[0].done
		c.waiters = c.waiters[1:]
		done(c.committed.Index)
	}
}

// CaretakersReadIndex is ReadIndex for a process that is the caretaker of that epoch. It reports false if it is not, or if too many are waiting.
func (m *Machine) CaretakersReadIndex(epoch entry.Epoch, done func(committed entry.Index)) bool {
	c := m.caretaker
	if c == nil || c.epoch != epoch || len(c.waiters) >= waitersMax {
		return false
	}
	c.waiters, c.probeAt = append(c.waiters, caretakersRead{c.probe + 1, done}), m.now
	return true
}

// takeCare looks for a gap before it counts this step's answers, which may have waited out a pause in a socket.
func (m *Machine) takeCare() {
	c := m.caretaker
	if c == nil {
		return
	}
	if m.now >= min(c.until, c.quorumAt+c.gapMax) {
		m.caretaker = nil
		return
	}
	if lately := m.now - 2*m.Heartbeat; c.heardSince(lately) {
		c.quorumAt = max(c.quorumAt, lately)
	}
	c.answerReads()
	if m.now < c.probeAt {
		return
	}
	c.probe, c.probeAt = c.probe+1, m.now+m.Heartbeat
	c.take(m.Self, m.vouchFor(c.probe), m.now)
	custody := m.custody(c)
	m.broadcast(custody)
	m.heed(m.Self.Name, custody)
}

func (m *Machine) custody(c *caretaker) *Custody {
	return &Custody{Epoch: c.epoch, Probe: c.probe, Committed: c.committed, Backed: c.heardSince(m.now - m.ProgressTimeout)}
}

// vouchFor returns the probe, or 0 without a disk lease.
func (m *Machine) vouchFor(probe uint64) uint64 {
	if !m.HoldsDisk() {
		return 0
	}
	return probe
}

func (m *Machine) receiveVouch(p *peer, v *Vouch) {
	m.checkOwnEntries(v.Last)
	c := m.caretaker
	if c == nil || c.epoch != v.Epoch {
		return
	}
	if v.Committed.Index > c.committed.Index || v.Last.Epoch == c.epoch && !m.Holds(v.Last) {
		return // this process has forgotten a part of its epoch, or has a successor
	}
	wasBacked := c.heardSince(m.now - m.ProgressTimeout)
	if c.take(p.process, v.Probe, m.now); !wasBacked && c.heardSince(m.now-m.ProgressTimeout) {
		c.probeAt = m.now // so that the others hear of it at once
	}
	// As a rule the winner sends them sooner.
	if v.Lacks && m.now >= max(c.since, p.suppliedAt)+m.ProgressTimeout && m.log.contains(v.Committed) && m.log.contains(c.committed) {
		custody := m.custody(c)
		custody.Entries = m.log.entries(v.Committed.Index, min(m.log.fitting(v.Committed.Index, m.WindowBytes/2), c.committed.Index))
		p.suppliedAt = m.now
		m.env.Send(p.name, custody)
	}
}

// A ward is what any node knows of a caretaker that a quorum answers, which may be its own process.
type ward struct {
	caretaker             string
	epoch                 entry.Epoch
	since, heardAt, until MonoTime
}

func (m *Machine) receiveCustody(from head.Member, c *Custody) {
	// Until its head rules out a recovery, the caretaker may be of another history.
	if c.Epoch <= m.dismissed || c.Epoch < m.head.Recovered || c.Epoch > m.head.LastEpoch() {
		return
	}
	m.observeEpoch(c.Epoch)
	m.showCommitted(c)
	m.heed(from.Name, c)
	m.env.Send(from.Name, &Vouch{
		Epoch: c.Epoch, Probe: m.vouchFor(c.Probe), Last: m.log.last(), Committed: m.lastCommitted(),
		Lacks: !m.Holds(c.Committed) && m.mayTakeCommitted(),
	})
}

func (m *Machine) mayTakeCommitted() bool {
	return m.leader == nil && !m.restore.needed && !m.spillStuck()
}

// showCommitted takes entries whatever this node has sealed, since every later leader has them too.
func (m *Machine) showCommitted(c *Custody) {
	if n := len(c.Entries); n > 0 && m.mayTakeCommitted() && m.log.contains(m.lastCommitted()) && c.Entries[0].Follows(m.lastCommitted()) {
		m.accept(c.Entries)
		m.publish(c.Entries[n-1].Index)
	}
	if m.log.contains(c.Committed) && (m.leader == nil || m.leader.leased()) {
		m.publish(c.Committed.Index)
	}
}

func (m *Machine) heed(from string, c *Custody) {
	w := &m.ward
	if !c.Backed || c.Epoch < w.epoch {
		return
	}
	if c.Epoch > w.epoch || m.now >= w.until {
		*w = ward{caretaker: from, epoch: c.Epoch, since: m.now}
		m.links++ // the reads that waited at the leader are lost
	}
	w.heardAt, w.until = m.now, m.now+m.ProgressTimeout
}

// hasCaretaker reports whether a caretaker has lately said that a quorum answers it.
func (m *Machine) hasCaretaker() bool {
	return m.now < m.ward.until && m.ward.epoch > m.dismissed && m.halt == nil
}

// CaretakerRoute returns where reads go, and nothing else, while a takeover has yet to end. It goes before the Route.
func (m *Machine) CaretakerRoute() Route {
	if !m.hasCaretaker() || m.restore.needed || m.shown == 0 {
		return Route{}
	}
	return Route{Leader: m.ward.caretaker, Epoch: m.ward.epoch, Link: m.links}
}
