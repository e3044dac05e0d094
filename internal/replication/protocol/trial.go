package protocol

import "math"

// A seal cannot be undone, and only a put of the head begins the next epoch. If the
// voters sealed out a leader that had merely stalled while the bucket takes no puts,
// nobody could write until it was back. So a candidate first tries the bucket, by
// putting its own record. A read would not do: a bucket may refuse only puts.
//
// A holder whose address refuses connections is nearly always dead, and every client waits for its successor. So the
// trial is left out then, if the holder's own puts of the head have been landing as often as before. It is also left out
// once the refusals have lasted, since a voter that restarted before the seals would then leave the epoch open.
//
// This only delays a takeover, and so does not bear on safety.

// leaderLate reports whether the leader is lost, or this node votes and a third of
// its wait for a silent leader is over. A trial sent then overlaps the rest of it.
func (m *Machine) leaderLate() bool { return m.lostLeader() || m.now >= m.lateAt() }

// lateAt returns when a leader that stays silent is late.
func (m *Machine) lateAt() MonoTime {
	if m.followsAsVoter() {
		if p := m.find(m.source.leader.Name); p != nil {
			return p.aliveUntil - m.LeaderTimeout*2/3
		}
	}
	return math.MaxInt64
}

func (m *Machine) noteLateness() {
	switch {
	case !m.leaderLate():
		m.lateSince = 0
	case m.lateSince == 0:
		m.lateSince = m.now
	}
}

// maySeal reports whether seals would stop no leader or heir that could still serve, or else a
// put that was sent since the leader became late has just landed.
func (m *Machine) maySeal() bool {
	if m.regime() == bucketMode {
		return true
	}
	needsNoTrial := m.sealed >= m.epoch || m.holderStopped() || m.holderGone() && m.trustsRefusals()
	return needsNoTrial && !m.heirsMayServe() || m.passedTrial() || m.trierPassed()
}

func (m *Machine) trustsRefusals() bool {
	v := m.vacancy
	return m.now < m.nextHeadBy || v != nil && m.now >= v.since+m.quorumPatience()
}

// expectNextHead is called as a head is adopted, before headSince moves.
func (m *Machine) expectNextHead() {
	m.nextHeadBy = m.now + min(max(m.now-m.headSince, m.FlushInterval), m.Lease/2) + m.ProgressTimeout
}

func (m *Machine) passedTrial() bool {
	return m.landedSent >= m.lateSince && m.now < m.landedAt+m.ProgressTimeout
}

// trier returns the voter that makes the trial for all, or "" if each makes its own. Where names rest, a trial would hold up
// the record of its maker's win for a second. So the trier stands last, and takes over only if the others do not.
func (m *Machine) trier() (name string) {
	if !m.namesRest || !hasSpareVoter(&m.head.Head) {
		return ""
	}
	for _, v := range m.head.Voters {
		if v != m.head.Holder {
			name = v.Name
		}
	}
	return name
}

func (m *Machine) trierPassed() bool {
	p := m.find(m.trier())
	return m.hasStatus(p, true) && p.stance.Stands && p.stance.Tried
}

// leavesTrialToAnother is false after a second, since the trier may be cut off from the bucket.
func (m *Machine) leavesTrialToAnother() bool {
	p := m.find(m.trier())
	return p != nil && !p.refused && m.now < m.lateSince+2*m.commonSilence
}

// wantsTrial reports whether a takeover waits for a trial, or soon may.
func (m *Machine) wantsTrial() bool {
	occupied := m.leader != nil || m.halt != nil || m.put != nil
	candidate := m.lateSince != 0 && !occupied && m.eligible()
	if !candidate || m.maySeal() || m.leavesTrialToAnother() {
		return false
	}
	if v := m.vacancy; v != nil && v.agreedAt != 0 {
		return v.attempt == nil
	}
	// The trial overlaps the end of that long wait too.
	if v := m.vacancy; v != nil && v.droppedAt-m.commonSilence/2 <= m.now && m.now < v.droppedAt {
		return true
	}
	// A leader that is often late must not cost a put each time.
	return m.head.Voters.Names(m.Self.Name) && m.landedSent < m.lateSince && m.now >= m.trialSent+m.ProgressTimeout
}

// refusalsMin is more puts of one head than could have timed out, as they do on a bad link, before their leader gives way.
const refusalsMin = 5

// headRefused reports whether the bucket keeps turning the head away while this leader goes on taking writes.
func (l *leader) headRefused() bool {
	refused := l.put.isPending() && l.put.failures >= refusalsMin
	return refused && l.accepting() && l.regime() == quorumMode && l.quorumActive()
}

// triesRecord reports whether such a leader is due to make the same trial as its followers do.
func (l *leader) triesRecord() bool {
	return l.headRefused() && l.now >= l.recordSent+2*l.commonSilence
}

// onlyHeadRefused reports whether it passes that trial too. Theirs then shows no advantage: if it gave
// way, their bids would likely be refused as well, and nobody would serve.
func (l *leader) onlyHeadRefused() bool {
	return l.headRefused() && l.landedInARow >= refusalsMin && l.now < l.landedAt+l.BucketTimeout
}
