package protocol

import "github.com/cairn-kv/cairn/internal/format/entry"

// An heir is a voter that takes an epoch which the head has awarded it. It closes the earlier epochs
// as a bidder does (takeover.go), but serves first, and claims the head when it can.
//
//  1. It asks for seals of every epoch before its turn, and needs a quorum, itself included. Only a process that the head
//     names, and to which the line of that same award is open, answers.
//  2. It starts bound, appends its opening entry at once, and serves when a quorum has that.
//  3. It uploads and deletes nothing until its claim, its first put of the head, has landed. It stays bound until that is announced.
//  4. Until the claim lands it commits under its predecessor's outage lease. A leader gives those times relative to the clock
//     reading in the voter's last Ack, so a slow message only shortens them.
//  5. A recovery therefore waits out the outage lease if the nodes that it gives up may include a quorum, with or without the holder.

// heardLine is the latest word on the line. Appends may overtake each other, so it has their order.
type heardLine struct {
	Line
	epoch entry.Epoch
	probe uint64
}

func (m *Machine) hearLine(a *Append) {
	if a.Epoch > m.line.epoch || a.Probe >= m.line.probe {
		line := a.Line
		if line.Award == m.line.Award && line.Until == 0 {
			line = m.line.Line // an heir has yet to hear this node's clock, so its predecessor's times stand
		}
		m.line = heardLine{line, a.Epoch, a.Probe}
	}
}

// mayBeHeir is false with another lease than the head's, since an heir keeps that.
func (m *Machine) mayBeHeir() bool { return m.Succession != SuccessionOff && m.Lease == m.head.Lease }

// clockToTell returns the At for an Ack.
func (m *Machine) clockToTell() MonoTime {
	if m.mayBeHeir() {
		return m.now
	}
	return 0
}

// inLine returns the id of the award under which this process may seal for an heir, or 0.
func (m *Machine) inLine() uint64 {
	if a := m.head.Award; m.line.Award == a.ID && m.sealed < a.Last && m.head.Voters.Contains(m.Self) {
		return a.ID
	}
	return 0
}

// planTurn decides whether this node's takeover is to be an heir's or a bidder's.
//
// One that has had to seal its own turn for a rival leaves that rival time to finish, and more each time.
// If it asked for a later turn at once, two of them on a slow link would use up the award.
func (m *Machine) planTurn(v *leaderless) {
	if a := v.attempt; a != nil && a.turn != 0 && a.turn <= m.sealed {
		v.yielded++
		v.yieldUntil = m.now + m.commonSilence<<min(v.yielded, 3)
	}
	if v.turn = m.nextTurn(); v.attempt != nil && v.attempt.turn != v.turn {
		v.attempt = nil
	}
}

// yieldToHeir leaves an heir for which this node has just sealed time to finish, even if this node would go
// first. If it asked for a later turn now, the voters that sealed for it could not follow that heir.
func (m *Machine) yieldToHeir(s *Seal) {
	if s.Line != 0 && s.Through > m.yieldedThrough {
		m.yieldedThrough, m.heirDue = s.Through, m.now+m.Heartbeat
	}
}

// nextTurn returns this node's next turn, if a quorum seems ready to seal for it, or else 0.
// It passes over the turns that any of them has sealed, which that voter could not follow.
func (m *Machine) nextTurn() entry.Epoch {
	award, ready, sealed := m.inLine(), 1, max(m.epoch, m.sealed)
	if award == 0 || !m.mayBeHeir() || !m.wouldInheritLease() {
		return 0
	}
	for _, p := range m.peers {
		if m.hasStatus(p, true) && p.stance.Line == award {
			ready, sealed = ready+1, max(sealed, p.stance.Sealed)
		}
	}
	for turn := sealed + 1; ready >= m.head.Quorum && m.head.Spans(turn); turn++ {
		if m.head.HolderOf(turn) == m.Self {
			return turn
		}
	}
	return 0
}

// wouldInheritLease reports whether the times that this node has last heard would let it commit. One that
// was away for a lease leaves the turn to a voter that was not.
func (m *Machine) wouldInheritLease() bool {
	return m.now < min(m.line.Until, m.line.QuorumAt+m.head.Lease)
}

// inheritedNothing reports whether those times ran out before this heir could serve. Another voter may have later ones.
func (l *leader) inheritedNothing() bool {
	return l.unclaimed() && l.committed == 0 && l.inheritedLeaseLeft() == 0
}

// hasTimesToTell is false while this heir's times may be worse than those that its voters have from its predecessor.
func (l *leader) hasTimesToTell() bool {
	return !l.unclaimed() || l.outage.quorumAt >= l.since && !l.inheritedNothing()
}

// closedForHeir is closedBy for an heir. Only a voter that is in the line answers one.
func (m *Machine) closedForHeir(reports []reply) rule {
	if len(reports) >= m.head.Quorum {
		return byLine
	}
	return stillOpen
}

// inherit begins the turn for which a has closed the earlier epochs.
func (m *Machine) inherit(a *attempt) {
	if !m.install(a) {
		return
	}
	m.observeEpoch(a.turn)
	m.logger.Info("taking over as an heir", "epoch", m.epoch, "tip", a.target, "fetched", len(a.fetched))
	m.lead(m.now)
	l := m.leader
	l.cleared = l.epoch // its seals were final
	l.heir, l.leaseEnd, l.claimed.leaseEnd = true, 0, 0
	l.outage = outageState{quorumAt: m.line.QuorumAt, inheritedEnd: m.line.Until}
	l.succession.heardAt = m.now
	l.Propose(entry.Body{})
	l.settle()
}

// unclaimed reports whether this leader is an heir whose head is still a predecessor's.
func (l *leader) unclaimed() bool { return l.head.Epoch != l.epoch }

// inheritedLeaseLeft is outageLeaseLeft until the claim lands.
func (l *leader) inheritedLeaseLeft() MonoTime {
	if l.inGap() || l.outage.gapAt != 0 {
		return 0
	}
	return max(l.outage.inheritedEnd-l.now, 0)
}

// claimHead puts the head with this epoch and holder. If a predecessor's put lands first, it is called again.
func (l *leader) claimHead() {
	next := l.head.Head
	next.Epoch, next.Holder, next.HolderLock = l.epoch, l.Self, 0
	next.Lapses++ // it has gone on without a lease, perhaps through a recovery that was undone
	l.lastPut, l.stalledFor = l.now, 0
	l.putHead(next, 1, func(p *headPut, landed bool) {
		if landed && l == l.leader {
			l.win.counter, l.agreement.keep, l.backedAt = p.head.Counter, next.Keep, l.now
			l.uploads.Restart(next.Tip)
			l.uploads.NoteHead(l.now-p.firstSent, next.Lease)
			l.logger.Info("claimed the lease", "epoch", l.epoch, "after", l.now-l.since)
		}
	})
}
