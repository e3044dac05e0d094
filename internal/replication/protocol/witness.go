package protocol

import "github.com/cairn-kv/cairn/internal/format/head"

// A put of the head that lands shows that nobody has gone on from the head before it,
// unless somebody did and that head has been put back. No check before the put can rule
// that out, since a put may land at any time. So the put stays in doubt until it has a
// witness from afterwards: the voters, a lease without voters that has not lapsed, or
// else the other nodes' records.
//
// Until then nothing is confirmed by it, and it enters no mark. So if the process has
// to halt, it can go on from the newest head once that is back.

// A landing is a put of this process's that is known to have landed.
type landing struct {
	head.Version
	at     MonoTime
	probe  uint64   // a leader's first since
	listAt MonoTime // not before
	listed bool     // the records have been read since

	telling     bool   // the record is to tell of it
	unwitnessed bool   // so its announcement cannot be done without
	toldProbe   uint64 // one that followed the landing of that record, or 0
	announcement
}

func (m *Machine) noteLanding(v head.Version) {
	if m.put.landing != nil {
		return
	}
	m.put.landing = &landing{Version: v, at: m.now}
	if l := m.leader; l != nil {
		m.put.landing.probe, l.probeWanted = l.probe+1, true
		l.lapsed = !l.leased() && v.Lapses == m.head.Lapses // unless this very head says so
		// Witness and announcement may take longer than a lease, so it is renewed here. It alone confirms nothing.
		l.leaseEnd = m.put.firstSent + v.Lease
	}
}

// witness takes in the head that this process has put, once that has a witness.
func (m *Machine) witness() {
	if !m.put.hasLanded() {
		return
	}
	n, l := m.put.landing, m.leader
	switch {
	case m.othersSaw.Check(&n.Head) != nil:
		m.readHead(m.Heartbeat) // which tells an ordinary successor from a rollback
	case n.listed, n.telling, l != nil && l.votersVouch(&pendingRead{probe: n.probe}), l == nil && m.plainWin():
		if l == nil || l.mayAdopt(n) {
			m.adoptHead(n.Version)
		}
	case l != nil && l.announcesAtOnce(n):
		n.telling, n.unwitnessed = true, true
		l.recordNow()
	case m.now >= n.listAt && (!m.backed() || m.now >= n.at+m.commonSilence/4 || l != nil && l.votersLag()):
		n.listAt = m.now + m.BucketTimeout
		m.learnNodes(true, "", func(_ bool, err error) { n.listed, n.listAt = n.listed || err == nil, m.now+m.readPause() })
	}
}

// announcesAtOnce reports whether voters that are far behind still answer. The head must then be announced
// anyway, and the read for that will do for a witness. It is unlikely to find that the record has begun a second branch.
func (l *leader) announcesAtOnce(n *landing) bool {
	return l.serving() && l.votersLag() && l.quorumIndex(l.head.Voters) < n.Tip.Index &&
		l.quorumIs(func(p *peer) bool { return p.heardAt > n.at })
}

// plainWin reports whether a bid needs no witness. With voters a win confirms nothing by
// itself, so an ordinary failover does not wait. A bidder that no longer hears the voters does:
// if it led on a head that was put back, its record would halt the others for good.
func (m *Machine) plainWin() bool {
	// Where every voter is needed for a quorum, none is left without the old leader.
	unbackable := len(m.head.Voters) == m.head.Quorum && m.put.landing.at < m.put.firstSent+m.BucketTimeout
	return m.regime() != bucketMode && (m.backed() || unbackable)
}

// backed reports whether something other than the bucket has lately suggested that no
// epoch has begun after the head's.
func (m *Machine) backed() bool {
	if l := m.leader; l != nil {
		return l.regime() == bucketMode && l.unrivalled() || l.quorumBacks()
	}
	return m.epoch == m.head.Epoch && m.votersLost() >= m.head.Quorum
}

// doubtsPut reports whether the put in doubt may by now be over a head that was put back. It is
// then sent only just after a read of the records, so that it seldom begins a second branch.
func (m *Machine) doubtsPut() bool {
	return m.putOverdue() && !m.backed() || m.leader != nil && m.leader.unheard()
}

// unheard reports whether, since this leader's last head, its voters have been silent for long enough to replace it.
// It covers only the time until leaderDoubted takes over, since on a slow bucket each read costs writes seconds.
// While the line is open only an heir is so quick, and it leaves nothing to read.
func (l *leader) unheard() bool {
	heardWithin := func(d MonoTime) bool { return l.quorumIs(func(p *peer) bool { return l.now < p.heardAt+d }) }
	least := l.LeaderTimeoutMin()
	return !l.bound() && l.now >= l.headSince+least && !heardWithin(least) && heardWithin(2*l.ProgressTimeout)
}

// mustCheck reports whether that read is owed. No head is made meanwhile, since it could not tell of a lapse before it was sent.
func (m *Machine) mustCheck() bool {
	return m.doubtsPut() && m.now >= m.headReads.checkedAt+m.ProgressTimeout
}
