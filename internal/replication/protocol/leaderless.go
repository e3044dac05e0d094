package protocol

import (
	"cmp"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A leaderless lasts while this node has lost the leader. It decides when a
// takeover is worth trying and who goes first. None of that bears on safety,
// which is all in takeover.go and closing.go.
type leaderless struct {
	since      MonoTime
	gossipAt   MonoTime
	agreedAt   MonoTime // since when enough nodes have lost the leader too, or 0
	droppedAt  MonoTime // where half of the voters can seal, when a live leader would have dropped this node, or 0
	warnAt     MonoTime
	turn       entry.Epoch // that this node would take as an heir, or 0
	yielded    int         // how often it has lost a turn to a rival,
	yieldUntil MonoTime    // and until when it stands back
	attempt    *attempt
	save       *logSave
	trials     trials // for a leader whose epoch this node has sealed
	petition
}

func (m *Machine) lostLeader() bool {
	return m.leader == nil && (m.sealed >= m.epoch || m.now >= m.lostAt || m.leaderSilent() || m.holderGone())
}

// holder returns the process that holds the current epoch, if the head spans that.
func (m *Machine) holder() head.Member { return m.head.HolderOf(m.epoch) }

// holderGone reports whether the current epoch's holder is plainly not leading, or its address refuses connections.
func (m *Machine) holderGone() bool {
	p := m.find(m.holder().Name)
	return m.holderStopped() || m.head.Spans(m.epoch) && p != nil && p.refused
}

// holderStopped is holderGone without the refusals, which may come from something in between.
func (m *Machine) holderStopped() bool {
	if !m.head.Spans(m.epoch) {
		return false
	}
	holder := m.holder()
	if m.head.Released || holder.Name == m.Self.Name {
		return true
	}
	p := m.find(holder.Name)
	if p == nil {
		return false
	}
	restarted := p.heard > m.epochSince && p.process != holder
	return p.resigned == m.epoch || restarted
}

func (m *Machine) seekLeader() {
	if !m.lostLeader() {
		m.vacancy = nil
		return
	}
	if m.vacancy == nil {
		m.vacancy = &leaderless{since: m.now, warnAt: m.now + m.warnAfter()}
		if m.source != nil && !m.departure.requested {
			m.logger.Info("lost the leader", "leader", m.source.leader, "epoch", m.epoch)
		}
	}
	v := m.vacancy
	if m.now >= v.gossipAt {
		v.gossipAt = m.now + m.Heartbeat
		m.broadcastStatus()
	}
	// The first read runs beside the first put, in case that is made from a stale head.
	// An ordinary takeover needs no other, and a bucket that throttles must have reads left for it.
	if waited := m.now - v.since; waited < m.commonSilence {
		if m.headReads.sent < v.since {
			m.readHead(0)
		}
	} else {
		m.readHead(min(waited/16, 2*m.ProgressTimeout))
		m.readNodes(min(waited/2, m.Lease))
	}
	if !m.head.Spans(m.epoch) {
		return
	}
	if m.standsBy() {
		m.followBucket()
	}
	m.petitionLeader(v)
	m.saveLogIfStuck(v)
	m.planTurn(v)
	if m.standsBy() {
		return
	}
	if m.now >= v.warnAt {
		v.warnAt = m.now + m.Lease
		m.logger.Warn("writes are refused until there is a leader", "waiting_for", m.waitingFor())
	}
	switch {
	case m.put != nil:
	case !m.eligible() || !m.agreed(v):
		v.agreedAt, v.attempt = 0, nil
	case v.agreedAt == 0:
		v.agreedAt = m.now
		fallthrough
	default:
		if m.leavesHeadToSuccessor() {
			return
		}
		if v.attempt != nil || m.mayBeginAttempt(v) {
			m.takeOver(v)
		}
	}
}

// mayBeginAttempt reports whether better candidates have had their time. A bidder leaves the heirs theirs too, and tries the bucket first.
func (m *Machine) mayBeginAttempt(v *leaderless) bool {
	due := max(v.agreedAt+m.candidateWait(), v.yieldUntil)
	asHeir := v.turn != 0 && m.now >= max(due, m.heirDue)
	return asHeir || m.now >= due+m.heirsHeadStart() && m.maySeal()
}

// chasesHead reports whether a takeover is near whose bid would lose to the leader's last put. No
// bid can be made over that head without its ETag, so it is read while the silence is still being timed.
func (m *Machine) chasesHead() bool {
	return m.headMoving && m.lateSince != 0 && m.now < m.lateSince+m.commonSilence && m.head.Voters.Names(m.Self.Name)
}

// chaseHead reads most often at first, since that put most likely lands soon.
func (m *Machine) chaseHead() {
	if m.chasesHead() && m.now >= m.headReads.sent+max(m.Heartbeat/2, (m.now-m.lateSince)/3, m.readPause()) {
		m.readHeadNow()
	}
}

func (m *Machine) eligible() bool { return !m.restore.needed && m.eligibleOnceRestored() }

func (m *Machine) eligibleOnceRestored() bool {
	able := !m.Light && !m.disowned() && !m.tooSmall(m.Self)
	stays := !m.departure.requested || m.needed() || m.mustFlush()
	return able && stays && m.now >= m.outUntil
}

// mustFlush reports whether only a leader can give the bucket this node's last entries. Without voters no log is saved.
func (m *Machine) mustFlush() bool {
	return m.regime() == bucketMode && !m.record.Left && m.holdsThrough().Compare(m.head.Tip) > 0
}

// leaderLostAt returns since when this node has been without a leader, or 0.
func (m *Machine) leaderLostAt() MonoTime {
	if m.vacancy == nil {
		return 0
	}
	return m.vacancy.since
}

func (m *Machine) broadcastStatus() {
	for _, p := range m.peers {
		m.sendStatus(p)
	}
}

func (m *Machine) sendStatus(p *peer) {
	m.env.Send(p.name, &LeaderStatus{
		Epoch: m.epoch, Lost: m.lostLeader(), LostAt: m.leaderLostAt(), HearsYou: m.now < p.stanceUntil,
		Resigned: m.head.Spans(m.epoch) && m.holder() == m.Self, Successor: m.successor,
		Stands: m.eligible(), Tried: m.passedTrial(), Leaving: m.departure.requested, Last: m.log.last(), Line: m.inLine(), Sealed: m.sealed,
	})
}

func (m *Machine) receiveLeaderStatus(p *peer, s *LeaderStatus) {
	m.observeEpoch(s.Epoch)
	m.checkOwnEntries(s.Last)
	p.stance, p.stanceUntil = *s, m.now+m.ProgressTimeout
	if s.Resigned {
		p.resigned = max(p.resigned, s.Epoch)
	}
	if s.Successor == m.Self.Name && s.Epoch == m.epoch {
		m.outUntil = 0 // the others will wait for this node
	}
	if s.Lost && m.source != nil && !m.lostLeader() {
		m.sendStatus(p)
	}
}

// hasStatus reports whether p has lately said that it has, or has not, lost the leader.
func (m *Machine) hasStatus(p *peer, lost bool) bool {
	return p != nil && m.now < p.stanceUntil && p.stance.Epoch == m.epoch && p.stance.Lost == lost
}

func (m *Machine) anyHearsLeader(lost bool) bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool { return m.hasStatus(p, lost) })
}

// anyStands reports whether another node is willing to take over.
func (m *Machine) anyStands() bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool { return m.hasStatus(p, true) && p.stance.Stands })
}

// agreed reports whether enough voters have lost the leader for sealing to work.
func (m *Machine) agreed(v *leaderless) bool {
	holder := m.find(m.holder().Name)
	if m.regime() == bucketMode || m.led == m.epoch || m.hasStatus(holder, true) && holder.resigned == m.epoch {
		return true
	}
	seals := m.head.Seals()
	if agree := m.votersLost(); agree < seals || 2*seals > max(len(m.head.Voters), 2) {
		return agree >= seals
	}
	// Half of the voters are enough, so they may only be cut off. If they are, a live
	// leader drops them from the voters in the time that they wait here.
	// The silence began before the vacancy, but a broken stream cuts a long timeout short.
	// A head that moves shows that the leader lives, however many trips it needs for that.
	v.droppedAt = max(v.since-min(m.LeaderTimeout, m.commonSilence), m.headSince) + m.timeToDropVoter()
	waited := m.holderGone() || m.now >= v.droppedAt
	// That other nodes have lost the leader too is news only if the leader has heard this one. The two
	// sides of a cut would else depose each other for ever, before either could drop the other.
	lostTogether := m.anyHearsLeader(true) && m.heardIn == m.epoch
	return (waited || lostTogether) && (seals > 1 || !m.anyHearsLeader(false))
}

// votersLost counts the voters' nodes that have lost the leader, as this one has.
func (m *Machine) votersLost() int {
	return m.head.Voters.Count(func(v head.Member) bool { return v.Name == m.Self.Name || m.hasStatus(m.find(v.Name), true) })
}

// timeToDropVoter returns how long a leader may take to leave a silent voter out of the head, or
// else to put some other head, where half of them can seal: see voterTimeout and wantedVoters.
func (m *Machine) timeToDropVoter() MonoTime {
	puts := m.BucketTimeout * 2 / 3 // of a chunk and then the head; with the defaults, 2 s
	// A read of the records and of the head may come first. The last put of this node's record was the fastest of several copies.
	puts = max(puts, min(8*(m.landedAt-m.landedSent), 2*m.BucketTimeout))
	if isPair(m.head.Voters) {
		return 2*m.commonSilence + puts
	}
	return 2*m.commonSilence + m.quorumPatience() + puts
}

// candidateWait returns how long this node leaves the field to better candidates.
func (m *Machine) candidateWait() MonoTime {
	successor := m.successor
	if p := m.find(m.holder().Name); m.hasStatus(p, true) && p.stance.Resigned {
		successor = p.stance.Successor
	}
	if successor == m.Self.Name {
		return 0
	}
	var wait MonoTime
	if p := m.find(successor); p != nil && !p.refused && (p.stance.Stands || !m.hasStatus(p, true)) {
		wait = m.winnersTime()
	}
	for _, p := range m.peers {
		if m.hasStatus(p, true) && p.stance.Stands && cmp.Or(
			cmp.Compare(m.candidateRank(p.name, p.stance.Leaving), m.candidateRank(m.Self.Name, m.departure.requested)),
			m.log.last().Compare(p.stance.Last),
			cmp.Compare(p.name, m.Self.Name),
		) < 0 {
			wait += m.CandidateDelay
		}
	}
	if wait > 0 && m.trier() == m.Self.Name {
		wait += nameRest // for which a better candidate's bid may be throttled
	}
	return wait
}

// standBack gives a candidate that has just asked for a seal its head start anew, since its first
// bid may have been from a stale head. One that keeps losing gets no more.
func (m *Machine) standBack() {
	if v := m.vacancy; v != nil && v.agreedAt != 0 && m.now < v.since+m.commonSilence {
		v.agreedAt = m.now
	}
}

// candidateRank puts voters before learners, which are there to be busy with
// watchers, and both before a node that is stopping.
func (m *Machine) candidateRank(name string, leaving bool) int {
	switch {
	case leaving:
		return 3
	case !m.head.Voters.Names(name):
		return 2
	case name == m.trier():
		return 1
	}
	return 0
}
