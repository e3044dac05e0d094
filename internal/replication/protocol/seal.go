package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A node that has sealed an epoch can follow only the next. If the takeover for which it sealed comes to nothing, the
// leader steps down to bring it back. In an outage that would end the service of the other voters too.
//
// None of this bears on safety.

// reject answers an Append of an epoch that this node has sealed or passed.
func (m *Machine) reject(from head.Member, a *Append) {
	r := &AppendReject{Epoch: m.epoch, Sealed: m.sealed >= m.epoch, Line: m.inLine()}
	if v := m.vacancy; v != nil && a.Epoch == m.epoch {
		m.tryBucket(&v.trials, a)
		r.ReachesBucket = m.reachesBucket(&v.trials, a.Accepting)
	}
	m.env.Send(from.Name, r)
}

func (l *leader) noteSeal(p *peer, r *AppendReject) {
	p.liveUntil, p.sealed, p.ack.ReachesBucket = 0, true, r.ReachesBucket
	l.succession.excludes = l.succession.excludes || r.Line != l.head.Award.ID
	if l.sealMet == 0 {
		l.sealMet = l.now
	}
}

// takeoverTime returns how long the takeover may take for which a node has sealed this epoch.
func (l *leader) takeoverTime() MonoTime {
	if l.heirMayFollow() {
		return l.commonSilence
	}
	return l.winnersTime()
}

// AwaitsTakeover reports whether this node leads, and has lately met a node that has sealed its epoch.
// Either the takeover succeeds, or this leader soon steps down. Until then that node's clients wait.
func (m *Machine) AwaitsTakeover() bool {
	l := m.leader
	return l != nil && l.sealMet != 0 && l.now < l.sealMet+l.takeoverTime()+l.handOverTime()
}

// yieldsToSeal reports whether this leader should step down for a node that has sealed its epoch.
func (l *leader) yieldsToSeal() bool {
	hasVoters := l.regime() != bucketMode
	switch {
	case l.sealMet == 0, l.now < l.sealMet+l.takeoverTime() && (!hasVoters || l.quorumActive()):
		l.sealTrial = nil
		return false
	case !hasVoters, !l.quorumIs(func(p *peer) bool { return !p.sealed }), l.heirMayFollow():
		return true
	case l.bound() && l.succession.excludes:
		return false // that node would refuse an heir too, so the line is shut first
	case !l.hasReadLease(), !l.mayCommit() && slices.ContainsFunc(l.peers, func(p *peer) bool { return p.sealed && p.ack.ReachesBucket && l.hasStatus(p, true) }):
		return true
	case l.servesBetterAsCaretaker():
		return true
	case l.sealTrial == nil:
		l.sealTrial = l.rehearse()
	}
	return l.passed(l.sealTrial, true)
}

// servesBetterAsCaretaker reports whether only voters that have sealed could give this leader a quorum for its reads.
// It waits for the others for most of the gap that would end its outage lease anyway.
func (l *leader) servesBetterAsCaretaker() bool {
	speaks := func(p *peer) bool { return l.now < p.heard+l.ProgressTimeout }
	count := 0
	for _, v := range l.head.Voters {
		if p := l.find(v.Name); v == l.Self || p != nil && p.process == v && speaks(p) {
			count++
		}
	}
	return count >= l.head.Quorum && l.now >= l.outage.quorumAt+l.head.Lease*2/3
}
