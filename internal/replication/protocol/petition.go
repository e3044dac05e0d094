package protocol

import "github.com/cairn-kv/cairn/internal/format/head"

// A leader without a quorum puts the head back to back, and so would beat every bid of the nodes that
// cannot reach it. They petition it through their records. It gives way only to a node that can take
// over, and that would then lead more nodes. None of this bears on safety.

// A petition is what a node without a leader has to tell one that may be alive, but cannot hear.
type petition struct {
	closed     head.Voters // of the last head whose epoch it has closed
	petitionAt MonoTime    // not before
}

// petitionLeader leaves time for two candidates first, since a winner would have to read the record of every node that had just petitioned.
func (m *Machine) petitionLeader(v *leaderless) {
	anotherHolds := m.head.Holder != m.Self && !m.head.Released
	if m.now < max(v.since+m.commonSilence, v.petitionAt) || !anotherHolds || m.head.Earlier && !m.earlierLeaderIsAlone() {
		return
	}
	first := v.petitionAt == 0
	if first && !m.anyHearsLeader(true) {
		return
	}
	r, side, closed := &m.record, m.side(), v.closed.Sum()
	if first || r.Against != m.epoch || r.Side != side || r.Closed != closed {
		r.Against, r.Side, r.Closed = m.epoch, side, closed
		r.Serial++
		v.petitionAt = m.now + m.commonSilence
	}
}

// side returns how many nodes without a leader this one could lead, itself included.
func (m *Machine) side() int {
	following := m.standsBy() && m.restore.reached != 0 // its restores are short
	if !m.eligibleOnceRestored() || m.restore.needed && !following {
		return 0
	}
	count := 1
	for _, p := range m.peers {
		if m.hasStatus(p, true) && p.stance.HearsYou {
			count++
		}
	}
	return count
}

// leavesHeadToSuccessor reports whether the head has just been released for another node. This one may
// not hear that node, and if it won, the larger side would only petition again.
func (m *Machine) leavesHeadToSuccessor() bool {
	h := &m.head
	if !h.Released || h.Successor == "" || h.Successor == m.Self.Name {
		return false
	}
	p := m.find(h.Successor)
	return (p == nil || !p.refused) && m.now < m.headSince+m.winnersTime()
}

// readPetitions reads the nodes' records while most nodes are silent.
func (l *leader) readPetitions() {
	if heard, _ := l.countNodes(anyNode); 2*heard > len(l.peers) || l.now < l.since+l.ProgressTimeout {
		l.silentSince = 0
		return
	}
	if l.silentSince == 0 {
		l.silentSince = l.now
	}
	// Listings cost money, and a node that is dead stays silent for ever.
	l.readNodes(min((l.now-l.silentSince)/8, l.Lease))
}

// petitioner returns a node that could lead more nodes than this leader hears, if more than those ask it to go.
// Nodes that cannot reach each other either would only pass the lead round.
func (l *leader) petitioner() (best *peer) {
	heard, against := l.countNodes(anyNode)
	if l.silentSince == 0 || against <= heard || l.holdsMostFullNodes() {
		return nil
	}
	for _, p := range l.peers {
		if !l.petitions(p) || p.record.Side <= heard || p.record.Side < l.head.Quorum {
			continue
		}
		if l.canTakeOver(p) && l.regime() != bucketMode {
			return p
		}
		if best == nil || p.record.Side > best.record.Side {
			best = p
		}
	}
	return best
}

// holdsMostFullNodes reports whether this leader hears a quorum of full nodes, and no more of them petition. Light nodes cannot
// vote, so it would else give way to a side whose writes wait for the bucket, and stop for a lease if that side's leader died.
func (l *leader) holdsMostFullNodes() bool {
	heard, against := l.countNodes(func(p *peer) bool { return !p.record.Light })
	return heard >= l.head.Quorum && heard >= against
}

// canTakeOver reports whether a petitioner needs nothing more of this leader than to release the head, or leave it alone.
func (l *leader) canTakeOver(p *peer) bool {
	return !l.changeInDoubt() && (l.regime() == bucketMode || p.record.Closed == l.head.Voters.Sum())
}

func anyNode(*peer) bool { return true }

// countNodes returns how many of the nodes that count this leader hears, itself included, and how many others petition.
func (l *leader) countNodes(counts func(*peer) bool) (heard, against int) {
	heard = 1
	for _, p := range l.peers {
		if !counts(p) {
			continue
		}
		if l.live(p) {
			heard++
		} else if l.petitions(p) {
			against++
		}
	}
	return heard, against
}

func (l *leader) petitions(p *peer) bool {
	r := &p.record
	return !l.live(p) && r.Against == l.epoch && (r.Member != p.member || r.Serial > p.ack.RecordSerial)
}

// yieldsToMajority reports whether the nodes that this leader hears must not be made
// the voters. With a learner they may be a quorum, and without their seals a majority
// that is alive beyond them could never take over.
//
// So when most nodes fall silent the voters stand for as long as a petition may take.
// If no petitioner can close the epoch by then, the leader empties the voters before it goes.
//
// A petition lapses whenever its writer restores. If the wanted voters changed each time, no change of them would ever end.
func (l *leader) yieldsToMajority() bool {
	if l.petitioner() != nil {
		l.petitionedAt = l.now
	}
	petitioned := l.silentSince != 0 && l.petitionedAt >= l.silentSince && l.now < l.petitionedAt+l.quorumPatience()
	justOutnumbered := l.silentSince != 0 && l.now < l.silentSince+l.quorumPatience()
	return petitioned || justOutnumbered && len(l.head.Voters) > 2 && !l.quorumActiveIn(l.head.Voters)
}
