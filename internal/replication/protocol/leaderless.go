package protocol

import (
	"cmp"
	"slices"
)

// leaderless is the state of a process that has lost the leader. The code in this file decides
// when a takeover is worth trying, and which candidate goes first. None of it bears on
// safety, which is all in takeover.go.
type leaderless struct {
	since       MonoTime
	broadcastAt MonoTime // when the next LeaderStatus is due
	// agreedAt is when enough voters had lost the leader and a bucket check had passed, or 0.
	agreedAt          MonoTime
	stepDownRequested bool
	warnAt            MonoTime
	attempt           *attempt
}

// lostLeader reports whether this process neither leads nor has a working leader.
func (m *Machine) lostLeader() bool {
	return m.leader == nil && (m.sealed >= m.epoch || m.now >= m.leaderDeadline || m.leaderSilent() || m.holderGone())
}

// holderGone reports whether the current epoch's holder is known not to be leading: it has
// released the lease, resigned or restarted, or its address refuses connections.
func (m *Machine) holderGone() bool {
	if m.head.Epoch != m.epoch {
		return false
	}
	holder := m.head.Holder
	if m.head.Released || holder.Name == m.Self.Name {
		return true
	}
	p := m.find(holder.Name)
	return p != nil && (p.refused || p.resigned == m.epoch || p.heard > m.epochSince && p.process != holder)
}

// seekLeader does the work of a process that has lost the leader. It tells the other nodes,
// watches the bucket for a new leader, and takes over when its turn comes.
func (m *Machine) seekLeader() {
	if !m.lostLeader() {
		m.leaderless = nil
		return
	}
	if m.leaderless == nil {
		m.leaderless = &leaderless{since: m.now, warnAt: m.now + m.BucketTimeout}
		if m.follower != nil && !m.leave.requested {
			m.logger.Info("lost the leader", "leader", m.follower.leader, "epoch", m.epoch)
		}
	}
	ls := m.leaderless
	if m.now >= ls.broadcastAt {
		ls.broadcastAt = m.now + m.Heartbeat
		m.broadcast(m.leaderStatus())
	}
	// A takeover does not wait for this read. The read runs at the same time, in case the
	// takeover began from a head that is out of date.
	waited := m.now - ls.since
	m.readHead(m.leaderlessHeadInterval(waited))
	if waited >= m.ProgressTimeout {
		m.readNodes(m.leaderlessRecordsInterval(waited))
	}
	if m.head.Epoch != m.epoch {
		return // a takeover needs the head of the newest epoch
	}
	m.requestStepDown(ls)
	if m.now >= ls.warnAt {
		ls.warnAt = m.now + m.Lease
		m.logger.Warn("writes are refused until there is a leader", "waiting_for", m.waitingFor())
	}
	if m.put == nil {
		m.campaign(ls)
	}
}

// campaign takes over once enough voters have lost the leader, a bucket check has passed,
// and the better candidates have had their turn.
func (m *Machine) campaign(ls *leaderless) {
	if !m.eligible() || !m.agreed(ls) {
		ls.agreedAt, ls.attempt = 0, nil
		return
	}
	if ls.agreedAt == 0 {
		if !m.mayRequestSeals() {
			return
		}
		ls.agreedAt = m.now
	}
	if ls.attempt != nil || m.now >= ls.agreedAt+m.candidateWait() {
		m.takeOver(ls)
	}
}

// eligible reports whether this process is willing to take over. One that is stopping is
// willing only while the head still depends on it.
func (m *Machine) eligible() bool {
	return !m.restore.needed && !m.tooSmall(m.Self) && m.now >= m.ineligibleUntil && (!m.leave.requested || m.needed())
}

func (m *Machine) leaderStatus() *LeaderStatus {
	return &LeaderStatus{
		Epoch: m.epoch, Lost: m.lostLeader(),
		Resigned: m.head.Epoch == m.epoch && m.head.Holder == m.Self, Successor: m.successor,
		Eligible: m.eligible(), Leaving: m.leave.requested, Last: m.log.last(), CheckPassed: m.checkPassed(),
		Remembers: m.expectedOwnReply().Remembers,
	}
}

func (m *Machine) receiveLeaderStatus(p *peer, s *LeaderStatus) {
	m.observeEpoch(s.Epoch)
	p.status = *s
	p.statusUntil = m.now + m.ProgressTimeout
	if s.Resigned {
		p.resigned = max(p.resigned, s.Epoch)
	}
	if s.Successor == m.Self.Name && s.Epoch == m.epoch {
		m.ineligibleUntil = 0 // the other candidates will wait for this node
	}
	if s.Lost && m.follower != nil && !m.lostLeader() {
		m.env.Send(p.name, m.leaderStatus())
	}
}

// hasStatus reports whether p has sent a recent LeaderStatus about the current epoch.
func (m *Machine) hasStatus(p *peer) bool {
	return p != nil && m.now < p.statusUntil && p.status.Epoch == m.epoch
}

// reportsLost reports whether p has lately said that it has lost the leader.
func (m *Machine) reportsLost(p *peer) bool { return m.hasStatus(p) && p.status.Lost }

// anyLostLeader reports whether some peer has lately said that it has lost the leader.
func (m *Machine) anyLostLeader() bool { return slices.ContainsFunc(m.peers, m.reportsLost) }

// anyHearsLeader reports whether some peer has lately said that it still has the leader.
func (m *Machine) anyHearsLeader() bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool { return m.hasStatus(p) && !p.status.Lost })
}

// agreed reports whether enough nodes have lost the leader for their seals to close the epoch.
func (m *Machine) agreed(ls *leaderless) bool {
	holder := m.find(m.head.Holder.Name)
	if m.ledEpoch == m.epoch || m.reportsLost(holder) && holder.resigned == m.epoch {
		return true
	}
	if len(m.head.Voters) == 0 {
		return !m.isStandby() || m.mayActAlone(ls)
	}
	agree := 0
	for _, voter := range m.head.Voters {
		if voter.Name == m.Self.Name || m.reportsLost(m.find(voter.Name)) {
			agree++
		}
	}
	if m.head.Seals() > 1 || agree == 0 {
		return agree >= m.head.Seals()
	}
	return m.mayActAlone(ls)
}

// mayActAlone is agreed where one seal is enough. This node could then depose a healthy leader
// from which it is merely cut off, so it needs some evidence that the fault is the leader's.
func (m *Machine) mayActAlone(ls *leaderless) bool {
	return !m.anyHearsLeader() && (m.holderGone() || m.anyLostLeader() || m.headStandsStill(ls))
}

// candidateWait returns how long this node waits before it takes over. It waits BucketTimeout
// for a named successor, unless that is known to be dead or unwilling, and CandidateDelay for
// each better candidate. Candidates are compared by rank, then by log, then by name.
func (m *Machine) candidateWait() MonoTime {
	successor := m.successor
	if p := m.find(m.head.Holder.Name); m.reportsLost(p) && p.status.Resigned {
		successor = p.status.Successor
	}
	if successor == m.Self.Name {
		return 0
	}
	var wait MonoTime
	if p := m.find(successor); p != nil && !p.refused && (p.status.Eligible || !m.reportsLost(p)) {
		wait = m.BucketTimeout
	} else if p == nil && successor != "" {
		wait = m.CandidateDelay // it has just started, and has yet to reach this node
	}
	for _, p := range m.peers {
		if m.reportsLost(p) && p.status.Eligible && cmp.Or(
			cmp.Compare(m.candidateRank(p.name, p.status.Leaving), m.candidateRank(m.Self.Name, m.leave.requested)),
			m.log.last().Compare(p.status.Last),
			cmp.Compare(p.name, m.Self.Name),
		) < 0 {
			wait += m.CandidateDelay
		}
	}
	return wait
}

// candidateRank orders candidates, lowest first. Voters and the standby come before learners,
// which are there to be busy with watchers. A node that is stopping comes last.
func (m *Machine) candidateRank(name string, leaving bool) int {
	switch {
	case leaving:
		return 2
	case !m.head.Voters.Names(name) && name != m.head.Standby.Name:
		return 1
	}
	return 0
}

// requestStepDown asks the holder, through this node's record in the bucket, to step down.
// That reaches a leader which is alive but cannot hear the other nodes. If the holder is known
// to be gone, the request is made only if the takeover has taken ProgressTimeout.
func (m *Machine) requestStepDown(ls *leaderless) {
	if ls.stepDownRequested || m.head.Holder == m.Self || m.head.Released || !m.anyLostLeader() {
		return
	}
	if m.holderGone() && m.now < ls.since+m.ProgressTimeout {
		return
	}
	ls.stepDownRequested = true
	m.record.Against = m.epoch
	m.record.Serial++
}
